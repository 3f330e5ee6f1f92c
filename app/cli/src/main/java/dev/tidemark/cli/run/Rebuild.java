package dev.tidemark.cli.run;

import dev.tidemark.cli.support.Builds;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.jar.StampReaders;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.StampFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A build whose label was first sent with other stamps. The trials run on the first build's jars,
 * and speak for these only if none of them read a stamp that differs.
 *
 * @param changed by entry, a stamp in which the two differ; empty if there is none
 */
record Rebuild(Map<String, String> changed) {

  static Rebuild of(ClusterClient client, RunStatus run, List<Path> jars) throws IOException {
    Commit tested = client.commit(run.commitId());
    boolean same = true;
    for (int i = 0; same && i < jars.size(); i++) {
      try (SplitJar own = SplitJar.open(jars.get(i))) {
        same = own.jar().contentSha256().equals(tested.jars().get(i).contentSha256());
      }
    }
    if (same) {
      return new Rebuild(Map.of());
    }
    try (Scratch scratch = Scratch.create();
        JarCache cache = JarCache.forClient(scratch.resolve("jars"), client)) {
      return new Rebuild(Builds.changedStamps(cache.fetch(tested), jars));
    }
  }

  static boolean mayMatterTo(RunStatus run) {
    return !StampFiles.readIn(run.coverage().keySet()).isEmpty();
  }

  /** Throws if a trial of the run could have told the two builds apart. */
  void requireSameTrials(RunStatus run) {
    for (String entry : StampFiles.readIn(run.coverage().keySet())) {
      if (changed.containsKey(entry)) {
        throw new BadInputException(
            StampReaders.refusal(run.pipeline(), run.commit(), entry, changed.get(entry)));
      }
    }
  }
}
