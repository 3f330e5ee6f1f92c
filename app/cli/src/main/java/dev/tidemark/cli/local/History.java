package dev.tidemark.cli.local;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The digests of the last few local runs. A local cluster is gone when its run ends, so they are
 * kept in the cache for a later replay to compare with. They are never reused as verdicts.
 */
public final class History {
  private static final int KEPT_RUNS = 50;
  private static final String JDK = "jdk";
  private static final int KEPT_VERDICTS_OF_EACH_OUTCOME = 20_000;

  private final Path folder = Installation.cache().resolve("history-1");
  private final String suffix;

  /** The history of this content on this harness version. */
  public History(Subject subject) {
    List<String> parts = new ArrayList<>(List.of(Harness.version(), subject.specJson()));
    for (String path : subject.jars()) {
      try (SplitJar jar = SplitJar.open(Path.of(path))) {
        // Unpacking the jar for the digest of its content would take a second from the runners.
        parts.addAll(Jar.digests(List.of(jar.outline())));
      }
    }
    suffix = "-" + Digests.of(parts) + ".jsonl";
  }

  /** A cache that cannot be written costs a warning, and not the run's result. */
  public void save(ClusterClient client, String run) {
    List<ObjectNode> kept = new ArrayList<>();
    int[] counts = new int[Outcome.values().length];
    client.verdicts(
        run,
        saved -> {
          Verdict verdict = saved.verdict();
          if (verdict.outcome() != Outcome.INCONCLUSIVE
              && counts[verdict.outcome().ordinal()]++ < KEPT_VERDICTS_OF_EACH_OUTCOME) {
            kept.add(
                Json.MAPPER.<ObjectNode>valueToTree(digestsOnly(verdict)).put(JDK, saved.jdk()));
          }
        });
    try {
      write(kept);
    } catch (IOException failure) {
      Console.note("warning: the digests were not kept for replay: " + failure);
    }
  }

  /** The seed's verdict in the newest run that has one, without its findings. */
  public Optional<SavedVerdict> find(long seed) throws IOException {
    for (Path file : Files.isDirectory(folder) ? newestFirst() : List.<Path>of()) {
      if (!file.toString().endsWith(suffix)) {
        continue;
      }
      try (MappingIterator<ObjectNode> verdicts =
          Json.MAPPER.readerFor(ObjectNode.class).readValues(Files.newInputStream(file))) {
        while (verdicts.hasNextValue()) {
          ObjectNode line = verdicts.nextValue();
          Verdict verdict = Json.MAPPER.treeToValue(line, Verdict.class);
          if (verdict.seed() == seed) {
            Integer jdk = line.hasNonNull(JDK) ? line.get(JDK).asInt() : null;
            return Optional.of(new SavedVerdict(verdict, false, List.of(), jdk));
          }
        }
      } catch (NoSuchFileException droppedMeanwhile) {
        // By another run.
      }
    }
    return Optional.empty();
  }

  private void write(List<ObjectNode> verdicts) throws IOException {
    String now = Long.toString(System.currentTimeMillis());
    Path partial = Files.createTempFile(Files.createDirectories(folder), now, ".partial");
    try (Writer out = Files.newBufferedWriter(partial)) {
      for (ObjectNode verdict : verdicts) {
        out.write(Json.MAPPER.writeValueAsString(verdict) + "\n");
      }
    }
    Files.move(partial, folder.resolve(now + suffix), StandardCopyOption.ATOMIC_MOVE);
    for (Path old : newestFirst().stream().skip(KEPT_RUNS).toList()) {
      Files.deleteIfExists(old);
    }
  }

  private List<Path> newestFirst() throws IOException {
    return Folders.list(folder).stream().sorted(Comparator.reverseOrder()).toList();
  }

  private static Verdict digestsOnly(Verdict verdict) {
    return new Verdict(
        verdict.seed(),
        verdict.outcome(),
        verdict.traceSha256(),
        verdict.outputSha256(),
        verdict.checks(),
        List.of(),
        null,
        List.of(),
        List.of(),
        verdict.ending());
  }
}
