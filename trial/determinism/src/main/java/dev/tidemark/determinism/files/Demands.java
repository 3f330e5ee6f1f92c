package dev.tidemark.determinism.files;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds where a sink asks for a path and throws unless it is there, as in a check of its volume.
 */
public final class Demands {
  private static final Pattern QUESTIONS =
      Pattern.compile("java/(nio/file/Files|io/File)\\.(exists|notExists|isDirectory)");

  private Demands() {}

  public static String place(String type, String method, int line) {
    return type + "." + method + ":" + line;
  }

  /** Each as its {@link #place}. */
  static Set<String> in(ClassNode type) {
    Set<String> demands = new HashSet<>();
    Set<String> others = new HashSet<>();
    for (MethodNode method : type.methods) {
      int line = -1;
      for (AbstractInsnNode step : method.instructions) {
        if (step instanceof LineNumberNode number) {
          line = number.line;
        } else if (step instanceof MethodInsnNode call
            && QUESTIONS.matcher(call.owner + "." + call.name).matches()) {
          (throwsIfAbsent(call) ? demands : others)
              .add(place(type.name.replace('/', '.'), method.name, line));
        }
      }
    }
    demands.removeAll(others);
    return demands;
  }

  private static boolean throwsIfAbsent(MethodInsnNode question) {
    boolean ifAbsent = question.name.equals("notExists");
    AbstractInsnNode use = question.getNext();
    while (use.getOpcode() < 0
        || use instanceof VarInsnNode
        || use.getOpcode() == Opcodes.LDC
        || use.getOpcode() == Opcodes.INVOKEDYNAMIC) {
      use = use.getNext();
    }
    if (use instanceof MethodInsnNode check) {
      return !ifAbsent && check.name.matches("check(State|Argument)");
    }
    if (use.getOpcode() != Opcodes.IFEQ && use.getOpcode() != Opcodes.IFNE) {
      return false;
    }
    AbstractInsnNode step =
        ifAbsent == (use.getOpcode() == Opcodes.IFNE) ? ((JumpInsnNode) use).label : use.getNext();
    while (!(step instanceof JumpInsnNode)
        && step.getOpcode() != Opcodes.ATHROW
        && (step.getOpcode() < Opcodes.TABLESWITCH || step.getOpcode() > Opcodes.RETURN)) {
      step = step.getNext();
    }
    return step.getOpcode() == Opcodes.ATHROW;
  }
}
