package dev.tidemark.determinism.patch;

import static dev.tidemark.determinism.patch.Code.call;
import static dev.tidemark.determinism.patch.Code.is;
import static dev.tidemark.determinism.patch.Code.local;
import static dev.tidemark.determinism.patch.Code.self;

import dev.tidemark.determinism.runtime.StackDepth;
import dev.tidemark.determinism.runtime.Troubles;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodNode;

/**
 * Where the JDK first hears of a machine's failure, where it recurses, and where it keeps an error
 * that it caught.
 */
final class TroublePatch {
  private static final String CAUSE = "Ljava/lang/Throwable;";
  private static final String CONCURRENT = "java/util/concurrent/";

  private TroublePatch() {}

  static void apply(JdkClasses jdk) {
    jdk.sites("java/io/IOException", "<init>\\(Ljava/lang/String;\\)", is(Opcodes.RETURN))
        .forEach(at -> at.before(Code.of(self(), local(1), call(Troubles.class, "made"))));
    // Its message is put together only when it is asked for.
    jdk.sites(
            "java/nio/file/FileSystemException",
            "<init>\\((Ljava/lang/String;){3}",
            is(Opcodes.RETURN))
        .forEach(at -> at.before(Code.of(self(), local(3), call(Troubles.class, "made"))));

    countCalls(jdk, "java/util/regex/Pattern$Loop", "match\\(");
    countCalls(jdk, "java/util/regex/Pattern$LazyLoop", "match\\(");
    countCalls(jdk, "java/io/ObjectOutputStream", "writeObject0");
    countCalls(jdk, "java/io/ObjectInputStream", "readObject0");
    for (String kind : List.of("AbstractList", "ArrayList", "AbstractSet", "AbstractMap")) {
      countCalls(jdk, "java/util/" + kind, "(hashCode|equals)\\(", "calledInCollection");
    }
    for (String kind : List.of("AbstractCollection", "AbstractMap")) {
      countCalls(jdk, "java/util/" + kind, "toString\\(", "calledInCollection");
    }

    watch(jdk, CONCURRENT + "CompletableFuture", "encodeThrowable", 0);
    watch(jdk, CONCURRENT + "FutureTask", "setException", 1);
    watch(jdk, CONCURRENT + "ForkJoinTask", "trySetThrown", 1);
    watch(jdk, "java/lang/reflect/InvocationTargetException", "<init>\\(" + CAUSE, 1);
    watch(jdk, "java/lang/Throwable", "(<init>|initCause)\\(" + CAUSE, 1);
    watch(jdk, "java/lang/Throwable", "<init>\\(Ljava/lang/String;" + CAUSE, 2);
  }

  private static void watch(JdkClasses jdk, String owner, String methods, int slot) {
    for (MethodNode method : jdk.methods(owner, methods)) {
      method.instructions.insert(Code.of(local(slot), call(Troubles.class, "caught")));
    }
  }

  private static void countCalls(JdkClasses jdk, String owner, String methods) {
    countCalls(jdk, owner, methods, "called");
  }

  private static void countCalls(JdkClasses jdk, String owner, String methods, String hook) {
    for (MethodNode method : jdk.methods(owner, methods)) {
      method.instructions.insert(call(StackDepth.class, hook));
    }
  }
}
