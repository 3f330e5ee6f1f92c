package dev.tidemark.guard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Handle;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AbstractInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AnnotationNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.ClassNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.FieldInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.JumpInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.TableSwitchInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.TypeInsnNode;
import org.jspecify.annotations.Nullable;

/**
 * The instructions that can bear on an event's time. Whatever an entry returns counts, and whatever
 * is done to an array or by a library, with all that those depend on. That leaves out the code that
 * only fills fields which none of this reads, so that a schema can grow.
 */
final class Slice {
  private static final Pattern REPORTS =
      Pattern.compile(
          "org/slf4j/|org/apache/(log|flink/metrics/)|java/util/logging/|java/io/PrintStream");
  private static final Pattern CHECKS =
      Pattern.compile("java/util/Objects|.*/Preconditions|org/apache/commons/lang3?/Validate");
  private static final Pattern COLLECTIONS =
      Pattern.compile("java/util/\\w*(Collection|List|Set|Map)");
  private static final Set<String> FILLS = Set.of("add", "addAll", "put", "putAll", "putIfAbsent");
  private static final Pattern PLAIN_VALUES =
      Pattern.compile(
          "\\[*(.|Ljava/(lang/(String|CharSequence|Class|Long|Integer)|(time|math|nio)/.*);)");

  /** The methods that Flink or a library calls, in the order in which they were found. */
  final Set<MethodNode> entries = new LinkedHashSet<>();

  final Budget budget;

  private final JobCode code;
  private final Map<MethodNode, Operands> reached = new LinkedHashMap<>();
  private final Set<String> receivers = new LinkedHashSet<>();
  private final Set<String> fieldsRead = new HashSet<>();
  private final Set<AbstractInsnNode> counted = new HashSet<>();
  private final Set<MethodNode> resultCounts = new HashSet<>();
  private final Set<MethodNode> effectCounts = new HashSet<>();

  /** Those whose value may also be known by another name. */
  private final Set<String> fieldsShared = new HashSet<>();

  /** The methods that can be reached without a library's call to a hook. */
  private final Set<MethodNode> direct = new HashSet<>();

  /** Whether a library may be given an object of the job, and read any field by reflection. */
  private boolean exposed;

  private int settledSize;

  Slice(JobCode code, Budget budget) {
    this.budget = budget;
    this.code = code;
  }

  void enter(MethodNode method) {
    direct.add(method);
    addEntry(method);
  }

  private void addEntry(MethodNode method) {
    operands(method);
    entries.add(method);
    resultCounts.add(method);
  }

  /** An annotation may name a class of the job for a library to decode with. */
  private void enterClassesIn(@Nullable Object part) {
    if (part instanceof AnnotationNode) {
      enterClassesIn(((AnnotationNode) part).values);
    } else if (part instanceof List) {
      ((List<?>) part).forEach(this::enterClassesIn);
    } else if (part instanceof Type) {
      enterHooks(((Type) part).getInternalName());
    }
  }

  private void enterHooks(String type) {
    code.hooks(type)
        .forEach(
            hook -> {
              addReceiver(type);
              addEntry(hook);
            });
  }

  /** The annotations of those parameters of a method that count. */
  List<AnnotationNode> parameterAnnotations(MethodNode method) {
    List<AnnotationNode> found = new ArrayList<>();
    var annotated = method.visibleParameterAnnotations;
    for (int each = 0; annotated != null && each < annotated.length; each++) {
      if (annotated[each] != null
          && uses(method, each + operands(method).parameters.size() - annotated.length)) {
        found.addAll(annotated[each]);
      }
    }
    return found;
  }

  /** Notes that a virtual call may meet an object of this class. */
  void addReceiver(String type) {
    if (!code.lineage(type).isEmpty()) {
      receivers.add(type);
    }
  }

  boolean counts(AbstractInsnNode step) {
    return counted.contains(step);
  }

  boolean isDirect(MethodNode method) {
    return direct.contains(method);
  }

  /** By name alone, since a library may copy a field to its namesake in another class. */
  boolean reads(String field) {
    return fieldsRead.contains(field);
  }

  List<MethodNode> methods() {
    return List.copyOf(reached.keySet());
  }

  Operands operands(MethodNode method) {
    if (!reached.containsKey(method)) {
      // The analysis copies all variables at each instruction.
      budget.spend((long) method.instructions.size() * (Budget.VISIT + method.maxLocals));
    }
    return reached.computeIfAbsent(method, Operands::new);
  }

  /** Follows all that was added. False if that was nothing new. */
  boolean grow() {
    int before = settledSize;
    while (settledSize < size()) {
      settledSize = size();
      for (MethodNode method : methods()) {
        enterClassesIn(parameterAnnotations(method));
        enterClassesIn(resultCounts.contains(method) ? method.visibleAnnotations : null);
        for (var step = method.instructions.getLast(); step != null; step = step.getPrevious()) {
          visit(method, step);
        }
      }
    }
    return settledSize > before;
  }

  private int size() {
    return reached.size()
        + receivers.size()
        + fieldsRead.size()
        + fieldsShared.size()
        + direct.size()
        + (exposed ? 1 : 0)
        + counted.size()
        + resultCounts.size()
        + effectCounts.size();
  }

  private void visit(MethodNode method, AbstractInsnNode step) {
    budget.spend(Budget.VISIT);
    Operands operands = operands(method);
    List<MethodNode> callees = callees(step);
    callees.forEach(this::operands);
    if (isDirect(method)) {
      direct.addAll(callees);
    }
    if (step.getOpcode() == Opcodes.NEW) {
      addReceiver(((TypeInsnNode) step).desc);
    } else if (step.getOpcode() == Opcodes.PUTFIELD
        && !operands.origins(step, 1).stream().allMatch(this::isNewAndUnread)) {
      fieldsShared.add(((FieldInsnNode) step).name);
    }
    if (hasEffect(step, operands) || callees.stream().anyMatch(effectCounts::contains)) {
      effectCounts.add(method);
      counted.add(step);
    } else if ((returnsValue(step) && resultCounts.contains(method))
        || steers(method, step)
        || buildsWhatCounts(step, operands)) {
      counted.add(step);
    }
    if (!counts(step)) {
      return;
    }
    exposed = exposed || mayExpose(step);
    List<Set<AbstractInsnNode>> makers = operands.of(step);
    for (int operand = 0; operand < makers.size(); operand++) {
      if (!callsTheJob(step) || anyUses(callees, operand)) {
        for (AbstractInsnNode maker : makers.get(operand)) {
          counted.add(maker);
          resultCounts.addAll(callees(maker));
        }
      }
    }
    if (step.getOpcode() == Opcodes.GETFIELD || step.getOpcode() == Opcodes.GETSTATIC) {
      FieldInsnNode read = (FieldInsnNode) step;
      fieldsRead.add(read.name);
      code.methods(read.owner)
          .filter(setter -> setsUnseen(setter, read.name))
          .forEach(isDirect(method) ? this::enter : this::addEntry);
      for (ClassNode owner : code.lineage(read.owner)) {
        enterClassesIn(owner.visibleAnnotations);
        owner.fields.stream()
            .filter(field -> field.name.equals(read.name))
            .forEach(field -> enterClassesIn(field.visibleAnnotations));
      }
    } else if (step.getOpcode() == Opcodes.NEW) {
      enterHooks(((TypeInsnNode) step).desc);
    }
  }

  private boolean anyUses(List<MethodNode> callees, int parameter) {
    return callees.stream().anyMatch(callee -> uses(callee, parameter));
  }

  boolean uses(MethodNode method, int parameter) {
    return counts(operands(method).parameters.get(parameter));
  }

  /** The job's methods that a call may run, or that a lambda is made of. */
  List<MethodNode> callees(AbstractInsnNode step) {
    List<MethodNode> callees = new ArrayList<>();
    if (step instanceof InvokeDynamicInsnNode) {
      for (Object argument : ((InvokeDynamicInsnNode) step).bsmArgs) {
        if (argument instanceof Handle) {
          Handle body = (Handle) argument;
          addCallees(
              body.getOwner(),
              body.getName(),
              body.getDesc(),
              body.getTag() == Opcodes.H_INVOKEVIRTUAL
                  || body.getTag() == Opcodes.H_INVOKEINTERFACE,
              callees);
        }
      }
    } else if (step instanceof MethodInsnNode) {
      MethodInsnNode call = (MethodInsnNode) step;
      addCallees(
          call.owner,
          call.name,
          call.desc,
          call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE,
          callees);
    }
    return callees;
  }

  private void addCallees(
      String owner, String name, String signature, boolean virtual, List<MethodNode> callees) {
    code.method(owner, name, signature).ifPresent(callees::add);
    for (String receiver : virtual ? receivers : Set.<String>of()) {
      budget.spend(1);
      code.method(receiver, name, signature)
          .filter(override -> !callees.contains(override) && code.isA(receiver, owner))
          .ifPresent(callees::add);
    }
  }

  /** Whether all that a call may run can be read. */
  boolean callsTheJob(AbstractInsnNode step) {
    return step instanceof MethodInsnNode
        && !code.lineage(((MethodInsnNode) step).owner).isEmpty()
        && !callees(step).isEmpty();
  }

  private boolean hasEffect(AbstractInsnNode step, Operands operands) {
    int opcode = step.getOpcode();
    if (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) {
      FieldInsnNode write = (FieldInsnNode) step;
      return reads(write.name) || code.lineage(write.owner).isEmpty();
    }
    if (step instanceof MethodInsnNode && !callsTheJob(step)) {
      MethodInsnNode call = (MethodInsnNode) step;
      if (call.name.equals("<init>")) {
        return operands.of(call).size() > 1
            && !Collections.disjoint(operands.origins(call, 0), operands.parameters);
      }
      int next = call.getNext().getOpcode();
      return (call.desc.endsWith(")V") || next == Opcodes.POP || next == Opcodes.POP2)
          && !REPORTS.matcher(call.owner).lookingAt()
          && !CHECKS.matcher(call.owner).matches()
          && !fillsWhatIsUnread(call, operands);
    }
    return opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE;
  }

  /** Collections and Flink's collector only pass on what they are given. */
  private boolean mayExpose(AbstractInsnNode step) {
    if (!(step instanceof MethodInsnNode) || callsTheJob(step)) {
      return false;
    }
    MethodInsnNode call = (MethodInsnNode) step;
    if (COLLECTIONS.matcher(call.owner).matches()
        || call.owner.equals("org/apache/flink/util/Collector")) {
      return false;
    }
    return !code.lineage(call.owner).isEmpty()
        || Stream.of(Type.getArgumentTypes(call.desc))
            .anyMatch(type -> !PLAIN_VALUES.matcher(type.getDescriptor()).matches());
  }

  private boolean fillsWhatIsUnread(MethodInsnNode call, Operands operands) {
    return !exposed
        && FILLS.contains(call.name)
        && COLLECTIONS.matcher(call.owner).matches()
        && operands.origins(call, 0).stream()
            .allMatch(origin -> isNewAndUnread(origin) || isUnreadField(origin));
  }

  private boolean isNewAndUnread(AbstractInsnNode origin) {
    return origin.getOpcode() == Opcodes.NEW
        && COLLECTIONS.matcher(((TypeInsnNode) origin).desc).matches()
        && !counts(origin);
  }

  private boolean isUnreadField(AbstractInsnNode origin) {
    if (origin.getOpcode() != Opcodes.GETFIELD) {
      return false;
    }
    FieldInsnNode field = (FieldInsnNode) origin;
    return !reads(field.name)
        && !fieldsShared.contains(field.name)
        && !code.lineage(field.owner).isEmpty();
  }

  private boolean buildsWhatCounts(AbstractInsnNode step, Operands operands) {
    return step.getOpcode() == Opcodes.INVOKESPECIAL
        && !operands.of(step).isEmpty()
        && operands.origins(step, 0).stream()
            .anyMatch(made -> made.getOpcode() == Opcodes.NEW && counts(made));
  }

  static boolean returnsValue(AbstractInsnNode step) {
    return step.getOpcode() >= Opcodes.IRETURN && step.getOpcode() < Opcodes.RETURN;
  }

  private boolean steers(MethodNode method, AbstractInsnNode step) {
    return leaps(method, step).stream().anyMatch(leap -> !leap.isEmpty());
  }

  /** For each place that a step may jump to, the instructions on the way that count. */
  List<List<AbstractInsnNode>> leaps(MethodNode method, AbstractInsnNode step) {
    List<AbstractInsnNode> targets = new ArrayList<>();
    if (step instanceof JumpInsnNode) {
      targets.add(((JumpInsnNode) step).label);
    } else if (step instanceof TableSwitchInsnNode) {
      targets.addAll(((TableSwitchInsnNode) step).labels);
      targets.add(((TableSwitchInsnNode) step).dflt);
    } else if (step instanceof LookupSwitchInsnNode) {
      targets.addAll(((LookupSwitchInsnNode) step).labels);
      targets.add(((LookupSwitchInsnNode) step).dflt);
    } else if (step.getOpcode() == Opcodes.RETURN) {
      targets.add(method.instructions.getLast());
    }
    List<List<AbstractInsnNode>> leaps = new ArrayList<>();
    for (AbstractInsnNode target : targets) {
      int from = method.instructions.indexOf(step);
      int to = method.instructions.indexOf(target);
      budget.spend(Math.abs(to - from));
      leaps.add(
          IntStream.range(Math.min(from, to) + 1, Math.max(from, to))
              .mapToObj(method.instructions::get)
              .filter(this::counts)
              .collect(Collectors.toList()));
    }
    return leaps;
  }

  /** Whether a method writes this field, and the JVM or a library such as Jackson may call it. */
  private static boolean setsUnseen(MethodNode method, String field) {
    return (method.name.startsWith("<")
            || method.name.startsWith("set")
            || method.name.equals("readObject")
            || method.visibleAnnotations != null)
        && Stream.of(method.instructions.toArray())
            .anyMatch(
                step ->
                    (step.getOpcode() == Opcodes.PUTFIELD || step.getOpcode() == Opcodes.PUTSTATIC)
                        && ((FieldInsnNode) step).name.equals(field));
  }
}
