package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.call;
import static dev.tidemark.determinism.patch.Code.is;
import static dev.tidemark.determinism.patch.Code.op;
import static dev.tidemark.determinism.patch.Code.self;

import dev.tidemark.determinism.runtime.Clocks;
import dev.tidemark.determinism.runtime.ParallelStreams;
import dev.tidemark.determinism.runtime.References;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** What depends on when things happen: time, parallelism, collection and once-only work. */
final class SchedulingPatch {
  private static final String PIPELINE = "java/util/stream/AbstractPipeline";

  private SchedulingPatch() {}

  static void apply(JdkClasses jdk) {
    for (MethodNode method : jdk.methods("java/time/Clock", "currentInstant")) {
      Code.whenControlled(method, call(Clocks.class, "now"));
    }
    for (MethodNode method :
        jdk.methods("java/util/concurrent/locks/LockSupport", "parkNanos|parkUntil")) {
      int timeSlot = method.desc.equals("(J)V") ? 0 : 1;
      Code.whenControlled(
          method, new VarInsnNode(Opcodes.LLOAD, timeSlot), call(Clocks.class, method.name));
    }
    for (MethodNode method : jdk.methods("java/util/concurrent/locks/LockSupport", "park\\(")) {
      Code.returnIf(method, Code.of(call(Clocks.class, "endsPark")));
    }
    for (MethodNode method : jdk.methods(PIPELINE, "isParallel")) {
      Code.whenControlled(
          method,
          self(),
          new FieldInsnNode(Opcodes.GETFIELD, PIPELINE, "sourceStage", "L" + PIPELINE + ";"),
          new FieldInsnNode(Opcodes.GETFIELD, PIPELINE, "parallel", "Z"),
          call(ParallelStreams.class, "isParallel"));
    }
    for (MethodNode method :
        jdk.methods(
            "java/util/concurrent/ForkJoinPool", "getCommonPoolParallelism|getParallelism")) {
      Code.whenControlled(method, op(Opcodes.ICONST_1));
    }
    jdk.sites(
            "java/lang/ref/Reference",
            "<init>\\(Ljava/lang/Object;Ljava/lang/ref/ReferenceQueue;",
            is(Opcodes.RETURN))
        .forEach(
            at ->
                at.before(
                    Code.of(
                        self(),
                        new VarInsnNode(Opcodes.ALOAD, 1),
                        call(References.class, "created"))));

    jdk.methods("java/lang/invoke/MethodHandleNatives", "(linkCallSite|linkMethod)\\(")
        .forEach(Code::exempt);
  }
}
