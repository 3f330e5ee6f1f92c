package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.artifact.Replicator;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Harnesses;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.jar.JarComparison;
import dev.tidemark.protocol.jar.ReleaseArchive;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the releases that commits run on. Users replay with a kept release under their own
 * credentials, so it comes only from a coordinator's installation or from an administrator, never
 * from a submitter.
 */
public final class HarnessService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HarnessService.class);
  private static final long LOOK_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 30_000;

  private final Proposer proposer;
  private final Queries queries;
  private final Harnesses harnesses;
  private final Replicator replicator;
  private final LocalChunks chunks;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("harness-keeper"));

  public HarnessService(
      Proposer proposer,
      Queries queries,
      Harnesses harnesses,
      Replicator replicator,
      LocalChunks chunks) {
    this.chunks = chunks;
    this.proposer = proposer;
    this.queries = queries;
    this.harnesses = harnesses;
    this.replicator = replicator;
  }

  public CompletableFuture<KeptHarness.Versions> versions() {
    return proposer.read(harnesses::versions);
  }

  public CompletableFuture<KeptHarness> get(String version) {
    return proposer.read(() -> kept(version));
  }

  private KeptHarness kept(String version) {
    String missing =
        "The cluster does not keep harness %s. An administrator can add the release whose --version"
            + " names it: tidemark cluster add-harness --cluster admin.yaml RELEASE";
    return harnesses
        .find(version)
        .orElseThrow(() -> new ApiException(ApiError.Code.NOT_FOUND, missing.formatted(version)));
  }

  /**
   * Blocks until the chunks are on a majority. Answers with what is kept under that version, which
   * this replaces only if that is a part of this release, or this release among stray jars.
   */
  public CompletableFuture<KeptHarness> keep(KeptHarness harness) {
    SubmissionRules.checkName("The harness version", harness.version());
    SubmissionRules.require(harness.archive() != null, "'archive' is missing");
    List<Jar> archive = List.of(harness.archive());
    SubmissionRules.checkJars(archive);
    proposer.requireLeader();
    long epoch = queries.counters().epoch();
    replicator.secure(Jar.digests(archive), epoch, () -> {});
    Command.Keep keep = new Command.Keep(harness, epoch);
    Command command =
        harnesses
            .find(harness.version())
            .map(KeptHarness::archive)
            .filter(kept -> isMendedBy(kept, harness))
            .<Command>map(partial -> new Command.Complete(keep, partial.contentSha256()))
            .orElse(keep);
    return proposer.propose(command).thenApply(reply -> kept(harness.version()));
  }

  private boolean isMendedBy(Jar kept, KeptHarness harness) {
    Jar offered = harness.archive();
    JarComparison jars = new JarComparison(chunks::readSomewhere);
    try {
      if (kept.unpackedBytes() == offered.unpackedBytes()
          || ReleaseArchive.hasStrayJars(offered, harness.version(), chunks::readSomewhere)) {
        return false;
      }
      return ReleaseArchive.hasStrayJars(kept, harness.version(), chunks::readSomewhere)
          || (kept.unpackedBytes() < offered.unpackedBytes() && jars.isPartOf(kept, offered));
    } catch (IOException e) {
      throw new BadInputException("The release cannot be read: " + e.getMessage(), e);
    }
  }

  /**
   * Sees to it that this node's own release is kept, whenever the node leads.
   *
   * @param fits whether the coordinators have room for a release of so many bytes
   */
  public void keepOwn(String version, Path release, Path scratch, LongPredicate fits) {
    thread.execute(() -> look(version, release, scratch, fits));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  private void look(String version, Path release, Path scratch, LongPredicate fits) {
    long againMillis = LOOK_MILLIS;
    try {
      Optional<KeptHarness> kept = harnesses.find(version);
      if (kept.isPresent() && !ReleaseArchive.lacksOnlyTheList(kept.get().archive(), release)) {
        return;
      }
      if (proposer.leads() && proposer.allows(ClusterVersion.PREVIOUS)) {
        ReleaseArchive.requireWhole(release, version);
        long bytes = ReleaseArchive.bytes(release);
        if (!fits.test(bytes)) {
          throw new IOException(
              "it needs %d MB more on each coordinator's disk, and twice that on the leader's"
                  .formatted(bytes / 1_000_000));
        }
        try {
          store(version, ReleaseArchive.pack(release, scratch));
        } finally {
          Folders.delete(scratch);
        }
        LOG.info("Harness {} is kept, so its verdicts will replay after an upgrade", version);
        return;
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Harness {} is not kept yet; this will be tried again: {}", version, e.toString());
      againMillis = RETRY_MILLIS;
    }
    thread.schedule(
        () -> look(version, release, scratch, fits), againMillis, TimeUnit.MILLISECONDS);
  }

  private void store(String version, Path file) throws IOException {
    try (SplitJar archive = SplitJar.open(file)) {
      List<String> chunks = Jar.digests(List.of(archive.jar()));
      for (String sha256 : replicator.lacking(chunks, queries.counters().epoch())) {
        replicator.upload(sha256, archive.chunk(sha256), queries.counters().epoch());
      }
      Threads.await(keep(new KeptHarness(version, archive.jar())));
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
