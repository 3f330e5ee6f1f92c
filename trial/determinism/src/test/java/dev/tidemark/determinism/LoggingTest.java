package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logging is never reset, so what it has read must be the same for every trial that it serves. */
class LoggingTest {
  private static final String JOB = "com.example.Job";
  private static final String LEVELS = "ch.qos.logback.Levels";

  @TempDir Path folder;

  @Test
  void eachCommitHasTheLevelOfItsOwnEnvironment() throws IOException {
    Path jar = jar("", "System.getenv(\"LEVEL\")");
    try (Sandbox quiet = commit(jar, "INFO");
        Sandbox chatty = commit(jar, "DEBUG")) {
      assertThat(List.of(run(quiet, 0), run(chatty, 0), run(quiet, 0)))
          .containsExactly("INFO", "DEBUG", "INFO");
    }
  }

  @Test
  void aPropertyThatOneTrialSetsReachesNoOther() throws IOException {
    Path jar =
        jar(
            "System.setProperty(\"level\", \"\" + System.currentTimeMillis());",
            "System.getProperty(\"level\", \"INFO\")");
    try (Sandbox sandbox = commit(jar, "")) {
      assertThat(List.of(run(sandbox, 1), run(sandbox, 2))).containsOnly("INFO");
    }
  }

  @Test
  void whatAnAppenderDrawsOrWaitsForLeavesNoMarkOnTheJob() throws IOException {
    Path jar =
        Compiled.jar(
            folder,
            JOB,
            """
            public static Object run() throws Exception {
              int[] waits = {0};
              dev.tidemark.determinism.runtime.Clocks.runInWaits(
                  new dev.tidemark.determinism.runtime.Background() {
                    public void callerSleeps() { waits[0]++; }
                    public boolean callerWaits(long millis, boolean again) { return ++waits[0] < 0; }
                  });
              ch.qos.logback.Appenders.appendLoopOnAppenders();
              return Math.random() + " " + System.currentTimeMillis() + " " + waits[0];
            }
            """,
            "ch.qos.logback.Appenders",
            """
            static boolean rolled;
            public static void appendLoopOnAppenders() throws Exception {
              if (!rolled) Thread.sleep(5 + (long) Math.random());
              rolled = true;
            }
            """);

    try (Sandbox sandbox = commit(jar, "")) {
      String first = run(sandbox, 1);
      assertThat(run(sandbox, 1)).isEqualTo(first).endsWith(" 1 0");
    }
  }

  private Path jar(String beforeLogging, String level) throws IOException {
    return Compiled.jar(
        folder,
        JOB,
        "public static Object run() { " + beforeLogging + " return " + LEVELS + ".ROOT; }",
        LEVELS,
        "public static final String ROOT = " + level + ";");
  }

  private static Sandbox commit(Path jar, String level) {
    return Sandbox.open(List.of(jar), Probes.jdkOnly(), JOB, Map.of("LEVEL", level), Map.of());
  }

  private static String run(Sandbox sandbox, long seed) {
    return sandbox.runTrial(seed, () -> seed, loader -> Probes.call(loader, JOB + ".run"));
  }
}
