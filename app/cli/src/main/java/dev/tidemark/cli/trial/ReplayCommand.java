package dev.tidemark.cli.trial;

import dev.tidemark.cli.local.RunnerPlan;
import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.RunnerOptions;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Executes one trial again. Where no digests were saved, a second process supplies them. */
@Command(
    description =
        "Executes one trial again on this machine, explains it, and compares its digests with the"
            + " saved ones.",
    sortOptions = false,
    customSynopsis = {
      "tidemark replay SPEC --seed S [OPTIONS]",
      "       tidemark replay CASE [--spec SPEC] [OPTIONS]",
      "       tidemark replay --cluster FILE --run ID --seed S [OPTIONS]"
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  tidemark replay tidemark.yaml --seed 42 --out seed-42",
      "  tidemark replay --cluster client.yaml --run ID --seed 42 --debug"
    })
@SuppressWarnings("NullAway.Init")
public final class ReplayCommand implements Callable<Integer> {
  @Mixin TrialOptions trial;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Writes the verdict, trace, inputs, outputs and the pipeline's log there.")
  @Nullable Path out;

  @Option(names = "--json", description = "Prints the verdict as one JSON object.")
  boolean json;

  @Option(names = "--debug", description = "Waits for a debugger to attach before it begins.")
  boolean debug;

  @Option(
      names = "--debug-port",
      paramLabel = "PORT",
      description = "The loopback port for --debug. Default: ${DEFAULT-VALUE}.")
  int debugPort = 5005;

  @Mixin RunnerOptions runners;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Scratch scratch = Scratch.create()) {
      Launcher plain = runners.launcher(scratch.resolve("runners"));
      Replay replay;
      try (Slot loading = scratch.own(new Slot(plain))) {
        replay = trial.load(scratch, loading);
      }
      Launcher tuned = plain.withLifespan(lifespanFor(replay));
      Slot spare = scratch.own(new Slot(tuned));
      Slot slot = scratch.own(new Slot(watched(tuned, scratch)));
      FutureTask<Verdict> second = new FutureTask<>(() -> replay.execute(spare, null));
      if (!replay.hasDigests()) {
        Threads.named("second-execution").newThread(second).start();
      }
      // Only an execution that keeps its files has its log read.
      Verdict verdict =
          replay.execute(
              slot, out == null && debug ? Files.createDirectories(scratch.resolve("kept")) : out);
      slot.close();
      Replay.Result result =
          replay.hasDigests()
              ? replay.compare(
                  verdict, Objects.requireNonNull(replay.saved()), "the saved verdict", spare)
              : replay.compare(
                  verdict,
                  Threads.await(second),
                  "a second process (no digests were saved)",
                  spare);
      if (json) {
        Console.OUT.println(Json.MAPPER.writeValueAsString(verdict));
        Console.ERR.print(result.comparison());
      } else {
        Console.OUT.print(result.text(trial.changes.sets()));
      }
      return result.exitCode();
    }
  }

  /** One small trial never repays the optimising compiler. */
  private static Lifespan lifespanFor(Replay replay) {
    long events = SpecJson.read(replay.subject().specJson()).workload().events();
    return RunnerPlan.exactly(1, 1, events).lifespan();
  }

  /** The launcher of the execution that the user looks at, with its log and its debugger. */
  private Launcher watched(Launcher plain, Scratch scratch) throws IOException {
    OutputStream log = debug ? Console.ERR : null;
    if (out != null) {
      Files.createDirectories(out);
      log = scratch.own(Files.newOutputStream(out.resolve("pipeline.log")));
    }
    List<String> options = new ArrayList<>(plain.jvmOptions());
    if (debug) {
      String address = "127.0.0.1:" + Bounds.require("--debug-port", debugPort, 0, 65_535);
      options.add("-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=" + address);
      Console.note("Waiting for a debugger to attach. The watchdog is off.");
    }
    return plain.withOptions(options).withOutput(log);
  }
}
