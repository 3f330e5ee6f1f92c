package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.RUNTIME;

import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Tells {@code StackDepth} of each call of a method. */
final class CallCounter extends MethodVisitor {
  /** The hook for the job's own methods, which also tell of their returns. */
  static final String OWN = "entered";

  private final Label start = new Label();
  private final String hook;
  private boolean hasLine;

  CallCounter(MethodVisitor next, String hook) {
    super(Opcodes.ASM9, next);
    this.hook = hook;
  }

  @Override
  public void visitCode() {
    super.visitCode();
    super.visitLabel(start);
    super.visitMethodInsn(Opcodes.INVOKESTATIC, RUNTIME + "StackDepth", hook, "()V", false);
  }

  @Override
  public void visitInsn(int opcode) {
    if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN && hook.equals(OWN)) {
      super.visitMethodInsn(Opcodes.INVOKESTATIC, RUNTIME + "StackDepth", "left", "()V", false);
    }
    super.visitInsn(opcode);
  }

  /** The added call belongs to the method's first line, in the stack of an overflow. */
  @Override
  public void visitLineNumber(int line, Label label) {
    if (!hasLine) {
      hasLine = true;
      super.visitLineNumber(line, start);
    }
    super.visitLineNumber(line, label);
  }
}
