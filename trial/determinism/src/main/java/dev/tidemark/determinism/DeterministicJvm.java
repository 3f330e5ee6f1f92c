package dev.tidemark.determinism;

import dev.tidemark.determinism.patch.PatchFiles;
import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.stack.Frames;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** How to launch a JVM in which trials replay exactly. */
public final class DeterministicJvm {
  /** What a Flink cluster opens to a job, for serializers that work by reflection. */
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "java.io",
          "java.lang",
          "java.lang.reflect",
          "java.net",
          "java.nio",
          "java.text",
          "java.time",
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "java.util.concurrent.locks",
          "sun.nio.ch");

  private DeterministicJvm() {}

  /**
   * The flags for a JVM of the running JDK. What they name is generated once under {@code
   * cacheDir}, which many processes may share.
   */
  public static List<String> flags(Path cacheDir) {
    PatchFiles patch = PatchFiles.in(cacheDir);
    List<String> flags = new ArrayList<>();
    flags.add("--patch-module=java.base=" + patch.baseJar());
    flags.add("--add-exports=java.base/" + PatchFiles.RUNTIME_PACKAGE + "=ALL-UNNAMED");
    flags.add("-javaagent:" + patch.agentJar());
    flags.add("-XX:+UnlockDiagnosticVMOptions");
    flags.add("-XX:DisableIntrinsic=_hashCode,_currentTimeMillis,_nanoTime");
    // Or the JVM remarks on standard output that those three are no longer intrinsics.
    flags.add("-XX:-CheckIntrinsics");
    flags.add("-XX:+UnlockExperimentalVMOptions");
    flags.add("-XX:hashCode=3");
    // Compiled code would otherwise drop a hot exception's message, at a different throw each time.
    flags.add("-XX:-OmitStackTraceInFastThrow");
    // Or Java 17 words a reflective call's errors otherwise from its 16th call in the JVM's life.
    flags.add("-Dsun.reflect.noInflation=true");
    flags.addAll(Frames.FLAGS);
    flags.add("-Dfile.encoding=UTF-8");
    OPENED_PACKAGES.forEach(name -> flags.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
    if (Runtime.version().feature() >= 23) {
      flags.add("--sun-misc-unsafe-memory-access=allow");
    }
    return List.copyOf(flags);
  }

  /** Whether this JVM was launched with the flags. */
  public static boolean isActive() {
    return Control.isPatched();
  }
}
