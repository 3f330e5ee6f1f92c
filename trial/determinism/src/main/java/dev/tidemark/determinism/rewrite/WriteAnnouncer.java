package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Tells {@code FieldWrites} of each write to a field, so that one which is undone is seen too. */
final class WriteAnnouncer extends MethodVisitor {
  private static final String HOOK = HOOKS + "FieldWrites";

  private WriteAnnouncer(MethodVisitor next) {
    super(Opcodes.ASM9, next);
  }

  /** An initialiser writes to what no task has yet, and may not hand on its object. */
  static MethodVisitor around(MethodVisitor next, String method) {
    return method.startsWith("<") ? next : new WriteAnnouncer(next);
  }

  static boolean appliesTo(String internalName) {
    return !KnownLibraries.has(internalName.replace('/', '.'));
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if (opcode == Opcodes.PUTFIELD) {
      CallRewriter.copyToTop(mv, Type.getType(descriptor).getSize());
      super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOK, "toObject", "(Ljava/lang/Object;)V", false);
    } else if (opcode == Opcodes.PUTSTATIC) {
      super.visitLdcInsn(owner.replace('/', '.') + "." + name);
      super.visitMethodInsn(Opcodes.INVOKESTATIC, HOOK, "toStatic", "(Ljava/lang/String;)V", false);
    }
    super.visitFieldInsn(opcode, owner, name, descriptor);
  }
}
