package dev.tidemark.guard;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Handle;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Opcodes;
import org.apache.flink.shaded.asm9.org.objectweb.asm.Type;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AbstractInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.AnnotationNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.ClassNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.FieldInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.IincInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.IntInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.LdcInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodInsnNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.MethodNode;
import org.apache.flink.shaded.asm9.org.objectweb.asm.tree.TableSwitchInsnNode;
import org.jspecify.annotations.Nullable;

/**
 * Spells a slice out. It leaves out the names of classes, variables, lambdas and getters, which
 * change in any release.
 */
final class SliceText {
  private static final Pattern PLAIN_TYPES =
      Pattern.compile(
          ".|Ljava/(time/.*|math/.*|lang/(String|Long|Integer|Double|Boolean)|util/concurrent/TimeUnit);");

  private static final Pattern AVRO_SCHEMA = Pattern.compile("\"type\"\\s*:\\s*\"record\"");

  private final JobCode code;
  private final Slice slice;
  private final Map<MethodNode, Integer> spelled = new HashMap<>();
  private final StringBuilder text = new StringBuilder();

  private SliceText(JobCode code, Slice slice) {
    this.code = code;
    this.slice = slice;
  }

  static String of(JobCode code, Slice slice) throws IllegalAccessException {
    SliceText words = new SliceText(code, slice);
    for (MethodNode entry : slice.entries) {
      if (!words.spelled.containsKey(entry)) {
        words.addMethod(entry);
      }
    }
    return words.text.toString();
  }

  /** A formatter's own text lacks its zone, and may hold the identity hash of a part. */
  static String ofValue(@Nullable Object value) {
    if (value instanceof String && AVRO_SCHEMA.matcher((String) value).find()) {
      return "a schema";
    }
    return value instanceof DateTimeFormatter
        ? value.toString().replaceAll("@[0-9a-f]+", "") + ((DateTimeFormatter) value).getZone()
        : String.valueOf(value);
  }

  private void addMethod(MethodNode method) throws IllegalAccessException {
    if (Stream.of(method.instructions.toArray()).noneMatch(slice::counts)) {
      return;
    }
    Integer earlier = spelled.putIfAbsent(method, text.length());
    if (earlier != null) {
      add("as at " + earlier);
      return;
    }
    addAnnotations(method.visibleAnnotations);
    addAnnotations(slice.parameterAnnotations(method));
    for (AbstractInsnNode step : method.instructions) {
      if (slice.counts(step) && isSpelled(step)) {
        addStep(method, step);
        slice
            .leaps(method, step)
            .forEach(leap -> add(leap.stream().filter(SliceText::isSpelled).count()));
        addOrigins(method, step);
      }
    }
  }

  private static boolean isSpelled(AbstractInsnNode step) {
    return !Operands.copies(step) && step.getOpcode() != Opcodes.CHECKCAST;
  }

  /**
   * Tells {@code a - b} from {@code b - a} without the variables' numbers. A lone operand from the
   * step just before, or from the only parameter that counts, goes without saying.
   */
  private void addOrigins(MethodNode method, AbstractInsnNode step) {
    slice.budget.spend(method.instructions.size() / Budget.VISIT);
    Operands operands = slice.operands(method);
    List<AbstractInsnNode> steps =
        operands.parameters.stream()
            .filter(slice::counts)
            .collect(Collectors.toCollection(ArrayList::new));
    if (steps.size() == 1) {
      steps.clear();
    }
    Stream.of(method.instructions.toArray())
        .filter(each -> slice.counts(each) && isSpelled(each))
        .forEach(steps::add);
    int here = steps.indexOf(step);
    List<List<Integer>> distances = new ArrayList<>();
    for (int operand = 0; operand < operands.of(step).size(); operand++) {
      if (operands.of(step).get(operand).stream().anyMatch(slice::counts)) {
        distances.add(
            operands.origins(step, operand).stream()
                .filter(steps::contains)
                .map(origin -> here - steps.indexOf(origin))
                .sorted()
                .collect(Collectors.toList()));
      }
    }
    if (distances.size() > 1 || !distances.stream().allMatch(List.of(1)::containsAll)) {
      add(distances);
    }
  }

  private void addStep(MethodNode method, AbstractInsnNode step) throws IllegalAccessException {
    for (MethodNode callee : slice.callees(step)) {
      addMethod(callee);
    }
    if (step instanceof MethodInsnNode) {
      if (!slice.callsTheJob(step)) {
        add(((MethodInsnNode) step).name);
      }
    } else if (step instanceof InvokeDynamicInsnNode) {
      for (Object argument : ((InvokeDynamicInsnNode) step).bsmArgs) {
        if (argument instanceof Handle && slice.callees(step).isEmpty()) {
          add(((Handle) argument).getName());
        } else if (argument instanceof String) {
          add(argument);
        }
      }
    } else if (step instanceof FieldInsnNode) {
      addField(method, (FieldInsnNode) step);
    } else if (step instanceof LdcInsnNode) {
      Object constant = ((LdcInsnNode) step).cst;
      add(constant instanceof Type ? "class" : ofValue(constant));
    } else if (step instanceof IntInsnNode) {
      add(((IntInsnNode) step).operand);
    } else if (step instanceof IincInsnNode) {
      add("+" + ((IincInsnNode) step).incr);
    } else if (step instanceof LookupSwitchInsnNode) {
      add(((LookupSwitchInsnNode) step).keys);
    } else if (step instanceof TableSwitchInsnNode) {
      add("from " + ((TableSwitchInsnNode) step).min);
    } else if (!Slice.returnsValue(step)) {
      add("#" + step.getOpcode());
    }
  }

  /**
   * The compiler inlines literal numbers and texts, but not computed ones, durations or zones. To
   * read one initializes its class. A library's hook may need what only a task sets up, so there
   * the initializer's code has to do.
   */
  private void addField(MethodNode method, FieldInsnNode use) throws IllegalAccessException {
    add(use.name);
    for (ClassNode owner : code.lineage(use.owner)) {
      owner.fields.stream()
          .filter(field -> field.name.equals(use.name))
          .forEach(field -> addAnnotations(field.visibleAnnotations));
      if (slice.isDirect(method)
          && use.getOpcode() == Opcodes.GETSTATIC
          && PLAIN_TYPES.matcher(use.desc).matches()) {
        addConstant(code.load(owner.name).orElse(Object.class), use);
      }
    }
  }

  /** A number that is not final is more likely a count than a setting. */
  private void addConstant(Class<?> owner, FieldInsnNode use) throws IllegalAccessException {
    for (Field field : owner.getDeclaredFields()) {
      if (field.getName().equals(use.name)
          && (Modifier.isFinal(field.getModifiers()) || use.desc.startsWith("Ljava/time/"))
          && field.trySetAccessible()) {
        add(ofValue(field.get(null)));
      }
    }
  }

  /** They tell a library where a field comes from, and in which format and zone. */
  private void addAnnotations(@Nullable Object part) {
    if (part instanceof AnnotationNode) {
      addAnnotations(((AnnotationNode) part).values);
    } else if (part instanceof List) {
      ((List<?>) part).forEach(this::addAnnotations);
    } else if (part != null) {
      add(part instanceof String[] ? Arrays.toString((String[]) part) : part);
    }
  }

  private void add(Object word) {
    text.append(word).append(' ');
  }
}
