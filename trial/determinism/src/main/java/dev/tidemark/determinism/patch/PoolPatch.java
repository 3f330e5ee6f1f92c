package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.call;
import static dev.tidemark.determinism.patch.Code.local;
import static dev.tidemark.determinism.patch.Code.op;
import static dev.tidemark.determinism.patch.Code.self;

import dev.tidemark.determinism.runtime.Pools;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The places where work enters a pool. One that ran before the trial needs no new thread. */
final class PoolPatch {
  private static final String CONCURRENT = "java/util/concurrent/";

  private PoolPatch() {}

  static void apply(JdkClasses jdk) {
    executes(jdk, "ThreadPoolExecutor");
    runAsWorker(jdk);
    questions(jdk);
    for (MethodNode method : jdk.methods(CONCURRENT + "FutureTask", "awaitDone\\(")) {
      method.instructions.insert(Code.of(self(), call(Pools.class, "isAwaited")));
    }
    String condition = CONCURRENT + "locks/AbstractQueuedSynchronizer$ConditionObject";
    for (MethodNode method : jdk.methods(condition, "await")) {
      method.instructions.insert(call(Pools.class, "beforeCondition"));
    }
    for (MethodNode method : jdk.methods("java/lang/ref/ReferenceQueue", "remove\\(")) {
      method.instructions.insert(call(Pools.class, "beforeWaitForCollector"));
    }
    for (MethodNode method : jdk.methods(CONCURRENT + "ThreadPoolExecutor", "prestart")) {
      Code.returnIf(method, Code.of(self(), call(Pools.class, "takesOver")), op(Opcodes.ICONST_0));
    }
    for (MethodNode method :
        jdk.methods(
            CONCURRENT + "ScheduledThreadPoolExecutor", "delayedExecute|reExecutePeriodic")) {
      Code.returnIf(method, Code.of(self(), local(1), call(Pools.class, "scheduled")));
    }
    for (MethodNode method : jdk.methods(CONCURRENT + "ForkJoinTask", "fork\\(")) {
      Code.returnIf(method, Code.of(self(), call(Pools.class, "forked")), self());
    }
    for (MethodNode method : jdk.methods(CONCURRENT + "ForkJoinPool", "(external|pool)Submit\\(")) {
      int task = Type.getArgumentCount(method.desc);
      Code.returnIf(method, Code.of(local(task), call(Pools.class, "forked")), local(task));
    }
    if (Runtime.version().feature() >= 25) {
      for (MethodNode method : jdk.methods(CONCURRENT + "ForkJoinPool", "scheduleDelayedTask")) {
        Code.returnIf(method, Code.of(self(), local(1), call(Pools.class, "scheduled")), local(1));
      }
    } else {
      // What CompletableFuture uses on a machine with few processors.
      executes(jdk, "CompletableFuture$ThreadPerTaskExecutor");
    }
  }

  private static void questions(JdkClasses jdk) {
    String ofEither =
        "(awaitTermination|isTerminated|awaitQuiescence|isQuiescent|close|get\\w*(Active|Task)\\w*Count)\\(";
    for (String pool : List.of("ThreadPoolExecutor", "ForkJoinPool")) {
      for (MethodNode method : jdk.methods(CONCURRENT + pool, ofEither)) {
        if ((method.access & Opcodes.ACC_STATIC) == 0) {
          method.instructions.insert(Code.of(self(), call(Pools.class, "isAsked")));
        }
      }
    }
  }

  private static void runAsWorker(JdkClasses jdk) {
    String task = CONCURRENT + "ForkJoinTask";
    MethodNode exec = jdk.methods(task, "doExec\\(").get(0);
    MethodNode run =
        new MethodNode(
            Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC, "runAsWorker", "()V", null, null);
    Code.replaceBody(
        run, self(), new MethodInsnNode(Opcodes.INVOKEVIRTUAL, task, exec.name, exec.desc));
    jdk.type(task).methods.add(run);
    jdk.type(task).interfaces.add(Type.getInternalName(Pools.Forked.class));
  }

  private static void executes(JdkClasses jdk, String executor) {
    for (MethodNode method : jdk.methods(CONCURRENT + executor, "execute\\(")) {
      Code.returnIf(method, Code.of(self(), local(1), call(Pools.class, "ran")));
    }
  }
}
