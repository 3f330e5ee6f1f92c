package dev.tidemark.explain.trace;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Writes a method so that it tells which of its lines run, and holds all their {@link Slips} behind
 * switches. One copy of a class then serves every experiment, and none has to load the job anew.
 */
final class TracedMethod {
  private static final String TRAIL = "dev/tidemark/determinism/hooks/Trail";

  private static final Pattern STATE_WRITE =
      Pattern.compile(
          "org/apache/flink/api/common/state/(v2/)?\\w+State\\."
              + "(?i:(async)?(update|put|putAll|add|addAll|remove|clear))");
  private static final Pattern ACCUMULATES =
      Pattern.compile("org/apache/flink/.*/(AggregateFunction\\.add|ReduceFunction\\.reduce)");

  private static final Pattern OBJECTS = Pattern.compile("java/(lang|math)/\\w+");
  private static final Map<Object, String> NUMBERS =
      Map.of(Opcodes.INTEGER, "I", Opcodes.LONG, "J", Opcodes.DOUBLE, "D");

  private final Map<Integer, String> fieldsOnTheStack = new HashMap<>();
  private final ClassNode type;
  private final MethodNode method;
  private final Members members;
  private final Tracer tracer;
  private final AnalyzerAdapter code;
  private final boolean withSlips;
  private Tracer.@Nullable Spot spot;
  private boolean lineBegins;

  TracedMethod(
      ClassNode type,
      MethodNode method,
      Members members,
      Tracer tracer,
      MethodVisitor out,
      boolean withSlips) {
    this.type = type;
    this.method = method;
    this.members = members;
    this.tracer = tracer;
    this.withSlips = withSlips;
    code = new AnalyzerAdapter(type.name, method.access, method.name, method.desc, out);
  }

  /** The instructions alone. */
  void write() {
    for (AbstractInsnNode at : method.instructions) {
      if (at instanceof LineNumberNode line) {
        spot = tracer.spotAt(type, method.name, line.line);
        lineBegins = true;
      }
      if (at.getOpcode() < 0 || spot == null || code.locals == null) {
        at.accept(code);
      } else if (at.getOpcode() == Opcodes.NEW) {
        // Frames name a new object by the label before it, so nothing may come between the two.
        at.accept(code);
        noteLine(at, spot);
      } else {
        noteLine(at, spot);
        write(at, spot);
        noteValue(at, spot);
        if (at instanceof FieldInsnNode field
            && field.desc.endsWith("State;")
            && code.stack != null) {
          fieldsOnTheStack.put(code.stack.size() - 1, field.name);
        }
      }
    }
  }

  private void noteLine(AbstractInsnNode at, Tracer.Spot line) {
    if (lineBegins) {
      lineBegins = false;
      call("reached", line.id, "(I)V");
      if (withSlips && code.stack.isEmpty()) {
        List<Slips.Slip> missing = MissingWrites.before(at, type, method, code.locals);
        writeSwitch(new InsnNode(Opcodes.NOP), missing, line, keyOf(at) + "+");
      }
    }
  }

  private String keyOf(AbstractInsnNode at) {
    return type.name + "#" + method.name + method.desc + method.instructions.indexOf(at);
  }

  private void write(AbstractInsnNode at, Tracer.Spot line) {
    int opcode = at.getOpcode();
    if (at instanceof FieldInsnNode field && field.owner.equals(type.name)) {
      line.fields.add(field.name);
    }
    if (opcode >= Opcodes.IFEQ && opcode <= Opcodes.IF_ICMPLE) {
      code.visitInsn(opcode >= Opcodes.IF_ICMPEQ ? Opcodes.DUP2 : Opcodes.DUP);
      if (opcode < Opcodes.IF_ICMPEQ) {
        code.visitInsn(Opcodes.ICONST_0);
      }
      call("compared", tracer.comparisonAt(line), "(III)V");
    }
    noteWrite(at, line);
    String key = keyOf(at);
    Trace.Constant constant = withSlips ? constantOf(at) : null;
    if (constant != null) {
      at.accept(code);
      String value = constant.type() == 'L' ? "Ljava/lang/String;" : "" + constant.type();
      int site = tracer.siteAt(line, new Trace.Site(key, List.of(), constant));
      call("constant", site, "(" + value + "I)" + value);
      return;
    }
    List<Slips.Slip> slips = withSlips ? Slips.of(at, method, code.locals, members) : List.of();
    writeSwitch(at, slips, line, key);
  }

  private void noteValue(AbstractInsnNode at, Tracer.Spot line) {
    int opcode = at.getOpcode();
    boolean gives =
        (opcode >= Opcodes.ILOAD && opcode <= Opcodes.ALOAD)
            || (opcode >= Opcodes.IADD && opcode <= Opcodes.I2S && opcode != Opcodes.IINC)
            || opcode == Opcodes.GETFIELD
            || (at instanceof MethodInsnNode call && !call.desc.endsWith(")V"));
    if (gives && withSlips) {
      Object[] stack = inAFrame(code.stack);
      Object top = stack[stack.length - 1];
      String descriptor =
          top instanceof String name
              ? OBJECTS.matcher(name).matches() ? "Ljava/lang/Object;" : null
              : NUMBERS.get(top);
      if (descriptor != null) {
        code.visitInsn(Type.getType(descriptor).getSize() == 2 ? Opcodes.DUP2 : Opcodes.DUP);
        call("held", line.id, "(" + descriptor + "I)V");
      }
    }
  }

  private void noteWrite(AbstractInsnNode at, Tracer.Spot line) {
    if (at instanceof MethodInsnNode call
        && STATE_WRITE.matcher(call.owner + "." + call.name).matches()) {
      line.writesState = true;
      int write = tracer.writeOf(receiverOf(call) + "." + call.name);
      int arguments = Type.getArgumentTypes(call.desc).length;
      code.visitInsn(List.of(Opcodes.NOP, Opcodes.DUP, Opcodes.DUP2).get(arguments));
      String descriptor = "(" + "Ljava/lang/Object;".repeat(arguments) + "I)V";
      call("wrote", write, descriptor);
    } else if (at.getOpcode() == Opcodes.ARETURN
        && type.interfaces.stream()
            .anyMatch(each -> ACCUMULATES.matcher(each + "." + method.name).matches())) {
      line.writesState = true;
      code.visitInsn(Opcodes.DUP);
      call("wrote", tracer.writeOf("accumulator"), "(Ljava/lang/Object;I)V");
    }
  }

  /** The field that was put on the stack below the call's arguments, if it is one. */
  private String receiverOf(MethodInsnNode call) {
    int slot = code.stack.size() - 1 - Type.getArgumentTypes(call.desc).length;
    return fieldsOnTheStack.getOrDefault(slot, "state");
  }

  private void writeSwitch(
      AbstractInsnNode written, List<Slips.Slip> slips, Tracer.Spot line, String key) {
    if (slips.isEmpty()) {
      written.accept(code);
      return;
    }
    List<Trace.Way> ways = slips.stream().map(Slips.Slip::way).toList();
    int site = tracer.siteAt(line, new Trace.Site(key, ways, null));
    Runnable before = frameOfNow();
    Label original = new Label();
    Label end = new Label();
    Label[] starts = Stream.generate(Label::new).limit(slips.size()).toArray(Label[]::new);
    call("wayAt", site, "(I)I");
    code.visitTableSwitchInsn(1, slips.size(), original, starts);
    for (int way = 0; way < starts.length; way++) {
      code.visitLabel(starts[way]);
      before.run();
      slips.get(way).code().accept(code);
      code.visitJumpInsn(Opcodes.GOTO, end);
    }
    code.visitLabel(original);
    before.run();
    written.accept(code);
    Runnable after = frameOfNow();
    code.visitLabel(end);
    after.run();
    // The method's own next frame must not have the same offset.
    code.visitInsn(Opcodes.NOP);
  }

  private Runnable frameOfNow() {
    Object[] locals = inAFrame(code.locals);
    Object[] stack = inAFrame(code.stack);
    return () -> code.visitFrame(Opcodes.F_NEW, locals.length, locals, stack.length, stack);
  }

  /** The analyzer has two entries for a long or a double, and a frame has one. */
  private static Object[] inAFrame(List<Object> slots) {
    List<Object> types = new ArrayList<>();
    for (int slot = 0; slot < slots.size(); slot++) {
      Object each = slots.get(slot);
      types.add(each);
      if (each.equals(Opcodes.LONG) || each.equals(Opcodes.DOUBLE)) {
        slot++;
      }
    }
    return types.toArray();
  }

  private void call(String hook, int number, String descriptor) {
    code.visitLdcInsn(number);
    code.visitMethodInsn(Opcodes.INVOKESTATIC, TRAIL, hook, descriptor, false);
  }

  private static Trace.@Nullable Constant constantOf(AbstractInsnNode at) {
    int opcode = at.getOpcode();
    AbstractInsnNode next = at.getNext();
    if (at.getPrevious().getOpcode() == Opcodes.DUP && !(at instanceof LdcInsnNode)
        || (next != null && next.getOpcode() == Opcodes.ANEWARRAY)) {
      // The compiler wrote it, as the size of an array or a place in one.
      return null;
    } else if (opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.ICONST_5) {
      return new Trace.Constant('I', "" + (opcode - Opcodes.ICONST_0));
    } else if (opcode == Opcodes.LCONST_0 || opcode == Opcodes.LCONST_1) {
      return new Trace.Constant('J', "" + (opcode - Opcodes.LCONST_0));
    } else if (opcode == Opcodes.DCONST_0 || opcode == Opcodes.DCONST_1) {
      return new Trace.Constant('D', "" + (opcode - Opcodes.DCONST_0));
    } else if (at instanceof IntInsnNode small && opcode != Opcodes.NEWARRAY) {
      return new Trace.Constant('I', "" + small.operand);
    } else if (at instanceof LdcInsnNode load) {
      int kind =
          List.of(Integer.class, Long.class, Float.class, Double.class, String.class)
              .indexOf(load.cst.getClass());
      return kind < 0 ? null : new Trace.Constant("IJFDL".charAt(kind), load.cst.toString());
    }
    return null;
  }
}
