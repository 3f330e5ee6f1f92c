package dev.tidemark.determinism.rewrite;

import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Adds code before a method's own, and after it however that ends. */
abstract class Bracket extends MethodVisitor {
  private final boolean hasFrames;
  private final Label start = new Label();

  Bracket(MethodVisitor next, int classVersion) {
    super(Opcodes.ASM9, next);
    hasFrames = (classVersion & 0xFFFF) >= Opcodes.V1_6;
  }

  abstract void enter();

  abstract void leave();

  /** Follows {@link #leave}, with what was thrown on the stack. */
  void beforeRethrow() {}

  @Override
  public final void visitCode() {
    super.visitCode();
    enter();
    super.visitLabel(start);
  }

  @Override
  public final void visitInsn(int opcode) {
    if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
      leave();
    }
    super.visitInsn(opcode);
  }

  @Override
  public final void visitMaxs(int maxStack, int maxLocals) {
    Label handler = new Label();
    // Declared last, so that the method's own handlers come first.
    super.visitTryCatchBlock(start, handler, handler, null);
    super.visitLabel(handler);
    if (hasFrames) {
      super.visitFrame(Opcodes.F_FULL, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"});
    }
    leave();
    beforeRethrow();
    super.visitInsn(Opcodes.ATHROW);
    super.visitMaxs(maxStack, maxLocals);
  }

  final void call(String owner, String name, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, owner, name, descriptor, false);
  }
}
