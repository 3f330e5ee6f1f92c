package dev.tidemark.workload.mutants;

import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The mistake that a job could make of one instruction of a model. None changes a stack frame. */
final class CodeMistakes {
  /**
   * @param planting changes the instructions of the method that has it
   */
  record Mistake(String words, Consumer<InsnList> planting) {}

  private static final Map<Integer, Integer> BOUNDARIES =
      Map.of(
          Opcodes.IFLT, Opcodes.IFLE,
          Opcodes.IFLE, Opcodes.IFLT,
          Opcodes.IFGT, Opcodes.IFGE,
          Opcodes.IFGE, Opcodes.IFGT,
          Opcodes.IF_ICMPLT, Opcodes.IF_ICMPLE,
          Opcodes.IF_ICMPLE, Opcodes.IF_ICMPLT,
          Opcodes.IF_ICMPGT, Opcodes.IF_ICMPGE,
          Opcodes.IF_ICMPGE, Opcodes.IF_ICMPGT);

  private static final Map<Integer, Integer> OPPOSITES =
      Map.of(
          Opcodes.IFEQ, Opcodes.IFNE,
          Opcodes.IFNE, Opcodes.IFEQ,
          Opcodes.IF_ICMPEQ, Opcodes.IF_ICMPNE,
          Opcodes.IF_ICMPNE, Opcodes.IF_ICMPEQ);

  /** In the order of their opcodes, which come in fours, one for each type of number. */
  private static final String SIGNS = "+-*/";

  private static final String CONFUSED_SIGNS = "-++*";
  private static final int TYPES = 4;

  private static final Map<String, String> CONFUSED =
      Map.of(
          "min", "max",
          "max", "min",
          "add", "subtract",
          "subtract", "add",
          "multiply", "add",
          "floor", "ceil",
          "ceil", "floor",
          "addExact", "subtractExact",
          "HALF_UP", "HALF_EVEN",
          "HALF_EVEN", "HALF_UP");

  private static final Set<String> OF_NUMBERS =
      Set.of(
          "java/lang/Math", "java/lang/StrictMath", "java/math/BigDecimal", "java/math/BigInteger");

  /** Left out, each of these gives back what it was called on. */
  private static final Set<String> CONVERSIONS =
      Set.of("abs", "negate", "toLowerCase", "toUpperCase", "trim", "strip");

  private static final Set<String> EFFECTS = Set.of("setTimer", "deleteTimer", "clear");

  private CodeMistakes() {}

  static @Nullable Mistake of(AbstractInsnNode at) {
    int opcode = at.getOpcode();
    if (at instanceof JumpInsnNode jump) {
      Integer moved = BOUNDARIES.get(opcode);
      Integer opposite = OPPOSITES.get(opcode);
      if (moved != null) {
        return new Mistake("a comparison's boundary is moved", code -> jump.setOpcode(moved));
      }
      return opposite == null
          ? null
          : new Mistake("a condition is negated", code -> jump.setOpcode(opposite));
    } else if (opcode >= Opcodes.IADD && opcode <= Opcodes.DDIV) {
      int sign = (opcode - Opcodes.IADD) / TYPES;
      char other = CONFUSED_SIGNS.charAt(sign);
      return new Mistake(
          SIGNS.charAt(sign) + " -> " + other,
          code -> code.set(at, new InsnNode(opcode + (SIGNS.indexOf(other) - sign) * TYPES)));
    } else if (at instanceof FieldInsnNode mode && mode.owner.equals("java/math/RoundingMode")) {
      String other = CONFUSED.getOrDefault(mode.name, "HALF_UP");
      return new Mistake(mode.name + " -> " + other, code -> mode.name = other);
    }
    return at instanceof MethodInsnNode call ? ofCall(call) : null;
  }

  private static @Nullable Mistake ofCall(MethodInsnNode call) {
    boolean ofNumbers = OF_NUMBERS.contains(call.owner);
    String other = CONFUSED.get(call.name);
    boolean hasReceiver = call.getOpcode() != Opcodes.INVOKESTATIC;
    if (ofNumbers && other != null) {
      return new Mistake(call.name + " -> " + other, code -> call.name = other);
    } else if (CONVERSIONS.contains(call.name)
        && (ofNumbers || call.owner.equals("java/lang/String"))) {
      return leftOut(call, hasReceiver ? 0 : 1, false);
    } else if (EFFECTS.contains(call.name) && call.desc.endsWith(")V") && hasReceiver) {
      return leftOut(call, 0, true);
    } else if (call.name.equals("remove")
        && call.owner.matches("java/util/\\w*Map")
        && Type.getArgumentTypes(call.desc).length == 1) {
      return new Mistake("remove -> get", code -> call.name = "get");
    }
    return null;
  }

  private static Mistake leftOut(MethodInsnNode call, int keptArguments, boolean dropsReceiver) {
    return new Mistake(
        call.name + " is left out",
        code -> {
          Type[] arguments = Type.getArgumentTypes(call.desc);
          for (int place = arguments.length - 1; place >= keptArguments; place--) {
            code.insertBefore(
                call, new InsnNode(arguments[place].getSize() == 2 ? Opcodes.POP2 : Opcodes.POP));
          }
          code.set(call, new InsnNode(dropsReceiver ? Opcodes.POP : Opcodes.NOP));
        });
  }
}
