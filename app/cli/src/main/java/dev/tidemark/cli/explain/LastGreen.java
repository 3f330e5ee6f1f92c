package dev.tidemark.cli.explain;

import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.cli.trial.Replay;
import dev.tidemark.explain.place.ChangedLines;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.Section;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Marks a cause's lines that have changed since the pipeline's last green commit. It takes both
 * commits' jars, which only their team may read, so the client does it and not the dashboard.
 */
final class LastGreen {
  private static final int EARLIER_RUNS = 50;

  private final ClusterClient client;
  private final RunStatus run;
  private final Scratch scratch;
  private @Nullable List<LoadedSpec> builds;

  LastGreen(ClusterClient client, RunStatus run, Scratch scratch) {
    this.client = client;
    this.run = run;
    this.scratch = scratch;
  }

  /** The cause stands without the marks, so a failure to get them is only noted. */
  Section marked(Section conclusion, Map<String, List<Integer>> ran) {
    try {
      Optional<RunPage.Summary> green =
          client.runs(run.pipeline(), run.run(), EARLIER_RUNS).runs().stream()
              .filter(each -> each.outcome() == RunStatus.Result.PASS)
              .filter(each -> !each.commit().equals(run.commit()))
              .findFirst();
      if (green.isEmpty()) {
        return conclusion;
      }
      if (builds == null) {
        builds = List.of(buildOf(client.status(green.get().run()), "green"), buildOf(run, "red"));
      }
      return ChangedLines.between(builds.get(0), builds.get(1), ran)
          .markedIn(conclusion, green.get().commit());
    } catch (IOException | RuntimeException failure) {
      Console.note("warning: changed lines are not marked: " + failure.getMessage());
      return conclusion;
    }
  }

  private LoadedSpec buildOf(RunStatus its, String folder) throws IOException {
    var subject = Replay.subjectOf(client, client.commit(its.commitId()), scratch.resolve(folder));
    return new LoadedSpec(
        SpecJson.read(subject.specJson()), subject.jars().stream().map(Path::of).toList());
  }
}
