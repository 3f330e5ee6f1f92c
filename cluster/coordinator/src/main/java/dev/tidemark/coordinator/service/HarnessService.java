package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.artifact.Replicator;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Harnesses;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.JarComparison;
import dev.tidemark.protocol.jar.ReleaseArchive;
import dev.tidemark.protocol.jar.ReleaseChunks;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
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

  private record PutOff(String version, long bytes) {
    String reason() {
      return "Harness %s cannot be kept, so its verdicts would not replay. Free %d MB on the coordinators' disks."
          .formatted(version, bytes / 1_000_000);
    }
  }

  private final Proposer proposer;
  private final Queries queries;
  private final Harnesses harnesses;
  private final Replicator replicator;
  private final LocalChunks chunks;

  /** This node's release, while it is not kept for lack of room. */
  private volatile @Nullable PutOff putOff;

  /** Those of its release, once the whole has been found not to fit. */
  private Set<Jar.Chunk> ownChunks = Set.of();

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
   * @param fits whether there is room for a release of so many bytes: here, and if this node leads,
   *     on a majority
   */
  public void keepOwn(String version, Path release, LongPredicate fits) {
    thread.execute(() -> look(version, release, fits));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  private void look(String version, Path release, LongPredicate fits) {
    long againMillis = LOOK_MILLIS;
    try {
      Optional<KeptHarness> kept = harnesses.find(version);
      if (kept.isPresent() && !ReleaseArchive.lacksOnlyTheList(kept.get().archive(), release)) {
        putOff = null;
        return;
      }
      if (findsRoom(version, release, fits)
          && proposer.leads()
          && proposer.allows(ClusterVersion.PREVIOUS)) {
        ReleaseArchive.requireWhole(release, version);
        store(version, release);
        LOG.info("Harness {} is kept, so its verdicts will replay after an upgrade", version);
        return;
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Harness {} is not kept yet; this will be tried again: {}", version, e.toString());
      againMillis = RETRY_MILLIS;
    }
    thread.schedule(() -> look(version, release, fits), againMillis, TimeUnit.MILLISECONDS);
  }

  /** An attempt that was cut short has left chunks, here and on the followers. */
  private long lackingBytes(Path release) throws IOException {
    if (ownChunks.isEmpty()) {
      ownChunks = Set.copyOf(ReleaseChunks.cut(release, (sha256, bytes) -> {}).chunks());
    }
    return ownChunks.stream()
        .filter(chunk -> !chunks.has(chunk.sha256()))
        .mapToLong(Jar.Chunk::bytes)
        .sum();
  }

  private boolean findsRoom(String version, Path release, LongPredicate fits) throws IOException {
    PutOff before = putOff;
    PutOff now = null;
    long whole = ReleaseArchive.bytes(release);
    if (!fits.test(whole)) {
      if (ownChunks.isEmpty()) {
        // No run may begin in the seconds that the first count takes.
        putOff = new PutOff(version, whole);
      }
      long lacking = lackingBytes(release);
      now = fits.test(lacking) ? null : new PutOff(version, lacking);
    }
    if (now != null && before == null) {
      LOG.warn(now.reason());
    }
    putOff = now;
    return now == null;
  }

  /** Why this node is not ready, if its release finds no room. */
  public Optional<String> obstacle() {
    return Optional.ofNullable(putOff).map(PutOff::reason);
  }

  /** Why no run of this harness version may begin. */
  public Optional<String> obstacleTo(String version) {
    return Optional.ofNullable(putOff)
        .filter(own -> own.version.equals(version))
        .map(PutOff::reason);
  }

  /** The room that this node waits for. */
  public long awaitedBytes() {
    return Optional.ofNullable(putOff).map(PutOff::bytes).orElse(0L);
  }

  private void store(String version, Path release) throws IOException {
    Jar archive =
        ReleaseChunks.cut(
            release,
            (sha256, bytes) -> {
              long epoch = queries.counters().epoch();
              if (!chunks.pinIfSound(sha256, epoch)) {
                replicator.upload(sha256, bytes, epoch);
              }
            });
    Threads.await(keep(new KeptHarness(version, archive)));
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
