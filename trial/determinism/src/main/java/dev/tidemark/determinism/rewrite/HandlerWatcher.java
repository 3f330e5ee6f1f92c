package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.RUNTIME;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Has each handler that could catch an exhausted heap or stack show what it has caught. */
final class HandlerWatcher extends MethodVisitor {
  static final Set<String> CATCH_EXHAUSTION =
      Set.of(
          "java/lang/Throwable",
          "java/lang/Error",
          "java/lang/VirtualMachineError",
          "java/lang/StackOverflowError",
          "java/lang/OutOfMemoryError");

  private final String listener;
  private final Set<Label> handlers = new HashSet<>();
  private boolean atHandler;

  /**
   * @param listener the class of the runtime whose {@code caught} is called
   */
  HandlerWatcher(MethodVisitor next, String listener) {
    super(Opcodes.ASM9, next);
    this.listener = listener;
  }

  @Override
  public void visitTryCatchBlock(Label start, Label end, Label handler, @Nullable String type) {
    if (type != null && CATCH_EXHAUSTION.contains(type)) {
      handlers.add(handler);
    }
    super.visitTryCatchBlock(start, end, handler, type);
  }

  @Override
  public void visitLabel(Label label) {
    atHandler = handlers.contains(label);
    super.visitLabel(label);
  }

  @Override
  public void visitFrame(int type, int locals, Object[] local, int stackSize, Object[] stack) {
    super.visitFrame(type, locals, local, stackSize, stack);
    if (atHandler) {
      atHandler = false;
      super.visitInsn(Opcodes.DUP);
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, RUNTIME + listener, "caught", "(Ljava/lang/Throwable;)V", false);
    }
  }
}
