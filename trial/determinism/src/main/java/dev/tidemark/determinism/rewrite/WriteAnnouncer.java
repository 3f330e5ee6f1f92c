package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Tells {@code FieldWrites} of each write to a field, so that one which is undone is seen too, and
 * of each read of a static object or flag.
 */
final class WriteAnnouncer extends MethodVisitor {
  private static final String HOOK = HOOKS + "FieldWrites";

  /**
   * Of reads and array writes, so that a table of constants keeps within the 64 KiB of a method.
   */
  private static final int MOST_EXTRAS = 100;

  private final String place;

  /** An initialiser writes to what no task has yet, and may not hand on its object. */
  private final boolean initialises;

  private int extras;

  WriteAnnouncer(MethodVisitor next, String className, String method) {
    super(Opcodes.ASM9, next);
    place = className + "." + method;
    initialises = method.startsWith("<");
  }

  static boolean appliesTo(String internalName) {
    return !KnownLibraries.has(internalName.replace('/', '.'));
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if (opcode == Opcodes.GETSTATIC
        && (descriptor.length() > 1 || (descriptor.equals("Z") && !name.startsWith("$")))
        && appliesTo(owner)
        && ++extras <= MOST_EXTRAS) {
      super.visitLdcInsn(owner.replace('/', '.') + "." + name);
      super.visitLdcInsn(place);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC,
          HOOK,
          "fromStatic",
          "(Ljava/lang/String;Ljava/lang/String;)V",
          false);
    } else if (opcode == Opcodes.PUTFIELD) {
      announce(Type.getType(descriptor).getSize());
    } else if (opcode == Opcodes.PUTSTATIC && !initialises) {
      super.visitLdcInsn(owner.replace('/', '.') + "." + name);
      super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOK, "toStatic", "(Ljava/lang/String;)V", false);
    }
    super.visitFieldInsn(opcode, owner, name, descriptor);
  }

  @Override
  public void visitInsn(int opcode) {
    if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE && ++extras <= MOST_EXTRAS) {
      announce(opcode == Opcodes.LASTORE || opcode == Opcodes.DASTORE ? 3 : 2);
    }
    super.visitInsn(opcode);
  }

  private void announce(int slotsAboveTarget) {
    if (!initialises) {
      CallRewriter.copyToTop(mv, slotsAboveTarget);
      super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOK, "toObject", "(Ljava/lang/Object;)V", false);
    }
  }
}
