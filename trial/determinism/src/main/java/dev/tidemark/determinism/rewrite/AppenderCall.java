package dev.tidemark.determinism.rewrite;

import static dev.tidemark.determinism.rewrite.Redirects.RUNTIME;

import java.util.Set;
import org.objectweb.asm.MethodVisitor;

/** Tells the trial's world while logging writes a message. */
final class AppenderCall extends Bracket {
  /** Where Log4j 2, Logback and reload4j hand a message to appenders, or to their own thread. */
  private static final Set<String> METHODS =
      Set.of(
          "callAppender",
          "appendLoopOnAppenders",
          "logWithThreadLocalTranslator",
          "logWithVarargTranslator",
          "logToAsyncDelegate");

  AppenderCall(MethodVisitor next, int classVersion) {
    super(next, classVersion);
  }

  static boolean is(String internalName, String method) {
    return METHODS.contains(method) && Plans.isLogging(internalName.replace('/', '.'));
  }

  @Override
  void enter() {
    call(RUNTIME + "Control", "enterLogging", "()V");
  }

  @Override
  void leave() {
    call(RUNTIME + "Control", "leaveLogging", "()V");
  }
}
