package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SlotLoopTest {
  @Test
  @SuppressWarnings("NullAway") // The explainer is never offered an inquest, so it needs no client.
  void whileATrialWaitsForItsJarsTheRunnerStartsForIt(@TempDir Path folder) throws Exception {
    var worker = new WorkerInfo("blank", "harness", 1);
    var held = new HeldTrials(worker);
    held.add(
        new Lease(List.of(new Lease.Trial(new TrialId("commit", 1), null)), List.of(), List.of()));

    var launcher =
        new Launcher(
            folder.resolve("scratch"), folder.resolve("cache"), RunnerMemory.fixed(128), 60);
    try (Slot slot = new Slot(launcher.withLifespan(Lifespan.LASTING))) {
      var loop =
          new SlotLoop(
              slot,
              held,
              new Explainer(worker, null, held, commit -> {}),
              new IdleRunners(held::isIdle, () -> 0, holds -> {}));
      Thread thread =
          new Thread(
              new FutureTask<>(
                  () -> {
                    loop.runOne();
                    return true;
                  }));
      thread.start();
      while (Arrays.stream(thread.getStackTrace())
          .noneMatch(frame -> frame.toString().contains("HeldTrials.take"))) {
        Thread.sleep(10);
      }
      thread.interrupt();
      thread.join();

      assertThat(commandLineOf(slot.prestart())).contains("-XX:Tier4InvocationThreshold=50000");
    }
  }

  /** It is empty for a moment, while the shell gives way to the JVM. */
  private static String commandLineOf(long pid) throws InterruptedException {
    String line = "";
    while (!line.contains("-Xmx")) {
      Thread.sleep(10);
      line = ProcessHandle.of(pid).orElseThrow().info().commandLine().orElse("");
    }
    return line;
  }
}
