package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.HOOKS;
import static dev.tidemark.determinism.rewrite.Redirects.RUNTIME;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Runs a {@code <clinit>} that is never repeated in a world of its own, not in the trial's. */
final class OnceOnlyInitialiser extends Bracket {
  private final String className;

  OnceOnlyInitialiser(MethodVisitor next, String className, int classVersion) {
    super(next, classVersion);
    this.className = className;
  }

  @Override
  void enter() {
    visitLdcInsn(className);
    call(RUNTIME + "Control", "enterInitialiser", "(Ljava/lang/String;)V");
  }

  @Override
  void leave() {
    call(RUNTIME + "Control", "resume", "()V");
  }

  @Override
  void beforeRethrow() {
    visitInsn(Opcodes.DUP);
    call(HOOKS + "Statics", "initialiserFailed", "(Ljava/lang/Throwable;)V");
  }
}
