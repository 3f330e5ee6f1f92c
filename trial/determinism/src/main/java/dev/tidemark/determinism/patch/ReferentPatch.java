package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.call;
import static dev.tidemark.determinism.patch.Code.calls;
import static dev.tidemark.determinism.patch.Code.op;

import dev.tidemark.determinism.runtime.References;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Each read of a thread-local asks a weak reference what it refers to. Until the optimising
 * compiler has come, that is a native call, and took 4% of a small trial. {@code get} is not.
 */
final class ReferentPatch {
  private static final String REFERENCE = "java/lang/ref/Reference";

  private ReferentPatch() {}

  static void apply(JdkClasses jdk) {
    for (JdkClasses.Site at : jdk.sites(REFERENCE, "refersTo", calls("refersTo0"))) {
      at.before(
          Code.of(
              op(Opcodes.SWAP),
              new MethodInsnNode(Opcodes.INVOKESPECIAL, REFERENCE, "get", "()Ljava/lang/Object;")));
      at.replace(call(References.class, "areSame"));
    }
  }
}
