package dev.tidemark.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.consensus.LogConfig;
import dev.tidemark.consensus.RefusedException;
import dev.tidemark.consensus.gate.Position;
import dev.tidemark.consensus.snapshot.Durable;
import dev.tidemark.consensus.snapshot.Snapshot;
import dev.tidemark.consensus.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.jspecify.annotations.Nullable;

/**
 * A node's folder, locked while it is open.
 *
 * <pre>
 * owner                 the format, the group and the member
 * origin                a digest of the backup that it was restored from, if any
 * reached               in a group of one, see LoneLog
 * unfounded             in a group of one, until it has been told to found
 * raft/ID/current/      Ratis: term and vote, last applied membership, log segments
 * snapshots/INDEX/      see SnapshotStore
 * </pre>
 */
public final class LogFolder implements AutoCloseable {
  static final UUID RATIS_GROUP = new UUID(0, 1);
  private static final String UNFOUNDED = "unfounded";
  private static final String TERM = "raft-meta";
  private static final String MEMBERSHIP = "raft-meta.conf";
  private static final String SEGMENT = "log_(inprogress_[0-9]+|[0-9]+-[0-9]+)";

  private final Path root;
  private final Path segments;
  private final FileChannel lock;
  private final SnapshotStore snapshots;
  private volatile String origin;
  private final @Nullable LoneLog lone;
  private LogEntryProto membership;
  private @Nullable FileTime syncedAt;
  private volatile List<Path> syncedOpenSegments = List.of();

  public LogFolder(LogConfig config) throws IOException {
    root = config.folder();
    segments = groupStorage().resolve("current");
    Durable.createFolder(root);
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    try {
      takeLock();
      claim("member " + config.self() + " of group " + config.group() + " (format 1)");
      Durable.createFolder(segments);
      snapshots = new SnapshotStore(root.resolve("snapshots"));
      if (snapshots.isLatestGivenUp()) {
        // It stopped before the leader's snapshot was in. The log is of no use without its start.
        deleteSegments();
        Files.deleteIfExists(segments.resolve(MEMBERSHIP));
        syncTruncation();
        snapshots.clear();
      }
      origin = keepOrigin();
      membership = MembershipFile.read(segments.resolve(MEMBERSHIP));
      dropSegmentsBeforeSnapshot();
      lone = config.isAlone() ? new LoneLog(root.resolve("reached")) : null;
      long lastIndex = -1;
      for (Path segment : segmentsNamed(SEGMENT)) {
        int entries = cutTornEnd(segment);
        lastIndex = entries == 0 ? lastIndex : firstNumber(segment) + entries - 1;
      }

      if (lone != null) {
        lone.requireWhole(segments, lastIndex, snapshots.latest());
        lone.takeOver(lastIndex);
      }
      syncLeftovers();
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private int cutTornEnd(Path segment) throws IOException {
    OptionalLong needed = lone == null ? OptionalLong.empty() : lone.lastNeeded(snapshots.latest());
    return needed.isPresent()
        ? SegmentCheck.cutTornEndAfter(segment, needed.getAsLong() - firstNumber(segment) + 1)
        : SegmentCheck.cutTornEnd(segment, lone != null);
  }

  /** A restored snapshot is in term 0, and is deleted once there is a later one. */
  private String keepOrigin() throws IOException {
    Path file = root.resolve("origin");
    Snapshot latest = snapshots.latest();
    if (latest != null && latest.position().term() == 0 && !Files.exists(file)) {
      Durable.write(file, latest.manifest().contentDigest().getBytes(UTF_8));
    }
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }

  /** A founder that is filled by a restored one has the same origin. */
  void publish(Snapshot received) throws IOException {
    snapshots.publish(received);
    origin = keepOrigin();
  }

  public String origin() {
    return origin;
  }

  /**
   * Ratis elects a group of one at once and logs that, so its log cannot show that the disk was
   * empty. This note does, also after a restart.
   */
  void noteUnfounded() throws IOException {
    Durable.write(root.resolve(UNFOUNDED), new byte[0]);
  }

  public boolean isUnfounded() {
    return lone != null && Files.exists(root.resolve(UNFOUNDED));
  }

  public void noteFounded() throws IOException {
    if (Files.deleteIfExists(root.resolve(UNFOUNDED))) {
      Durable.sync(root);
    }
  }

  /**
   * Ratis reads every segment before it starts, and the cluster may be waiting. These would only
   * spare a follower that is far behind from copying the state.
   */
  private void dropSegmentsBeforeSnapshot() throws IOException {
    Snapshot latest = snapshots.latest();
    for (Path segment : segmentsNamed("log_[0-9]+-[0-9]+")) {
      if (latest != null && lastNumber(segment) < latest.position().index()) {
        Files.delete(segment);
      }
    }
  }

  /**
   * What a killed process wrote and never synced is about to count as synced. A segment is synced
   * before it is closed, so only the last can hold any of that.
   */
  private void syncLeftovers() throws IOException {
    List<Path> all = segmentsNamed(SEGMENT);
    List<Path> recent = new ArrayList<>(List.of(segments));
    recent.addAll(all.subList(Math.max(0, all.size() - 1), all.size()));
    if (hasLog()) {
      recent.add(segments.resolve(TERM));
    }
    FileTime changedAt = Files.getLastModifiedTime(segments);
    Durable.sync(recent);
    noteNamesSynced(changedAt);
  }

  private void takeLock() throws IOException {
    try {
      if (lock.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(root + " is in use by a node that is still running", e);
    }
  }

  private void claim(String owner) throws IOException {
    Path file = root.resolve("owner");
    if (!Files.exists(file)) {
      Durable.write(file, (owner + "\n").getBytes(UTF_8));
    }
    String found = new String(Files.readAllBytes(file), UTF_8).strip();
    if (!found.equals(owner)) {
      throw new RefusedException(root + " belongs to " + found + ", not to " + owner);
    }
  }

  public Path root() {
    return root;
  }

  public SnapshotStore snapshots() {
    return snapshots;
  }

  /** Whether a node has ever run here. */
  public boolean hasLog() {
    return Files.exists(segments.resolve(TERM));
  }

  Path groupStorage() {
    return ratisStorage().resolve(RATIS_GROUP.toString());
  }

  Path ratisStorage() {
    return root.resolve("raft");
  }

  /**
   * The last membership known to be committed. If the snapshot's is newer than the one that Ratis
   * has on file, a crash cut an installation short, and this completes it.
   */
  synchronized LogEntryProto reconcileMembership(LogEntryProto inSnapshot) throws IOException {
    if (inSnapshot.hasConfigurationEntry()
        && (!membership.hasConfigurationEntry() || inSnapshot.getIndex() > membership.getIndex())) {
      storeMembership(inSnapshot);
      return inSnapshot;
    }
    return membership;
  }

  /**
   * Each leader begins its term by repeating the membership. Writing that again would hold up its
   * first command, and every replay, for nothing. A replay also passes memberships that are long
   * over.
   */
  synchronized void storeMembership(LogEntryProto entry) throws IOException {
    if (entry.getIndex() >= membership.getIndex() && !voters(entry).equals(voters(membership))) {
      MembershipFile.write(segments.resolve(MEMBERSHIP), entry);
      membership = entry;
    }
  }

  synchronized Position membersSince() {
    return new Position(membership.getTerm(), membership.getIndex());
  }

  private static List<Set<RaftPeerProto>> voters(LogEntryProto entry) {
    RaftConfigurationProto members = entry.getConfigurationEntry();
    return List.of(Set.copyOf(members.getPeersList()), Set.copyOf(members.getOldPeersList()));
  }

  TermFile openTerm() throws IOException {
    if (!hasLog() && !segmentsNamed(SEGMENT).isEmpty()) {
      throw new IOException(root + " has a log but has lost its term");
    }
    return new TermFile(segments.resolve(TERM));
  }

  /** Ratis syncs a new segment's content but not its name. Called before each of its syncs. */
  void syncSegmentNames() throws IOException {
    FileTime changedAt = Files.getLastModifiedTime(segments);
    boolean sameSegment = !syncedOpenSegments.isEmpty() && Files.exists(syncedOpenSegments.get(0));
    if (!sameSegment || !changedAt.equals(syncedAt)) {
      Durable.sync(segments);
      noteNamesSynced(changedAt);
    }
  }

  private void noteNamesSynced(FileTime changedAt) throws IOException {
    syncedAt = changedAt;
    syncedOpenSegments = segmentsNamed("log_inprogress_[0-9]+");
  }

  /** Called before a command is applied, and so before it is acknowledged. */
  void noteReached(long index) throws IOException {
    if (lone != null) {
      lone.reached(index);
    }
  }

  /** Ratis does not sync a truncation. A segment's name says where it ends. */
  void syncTruncation() throws IOException {
    Durable.sync(segments);
  }

  /** Newest first, so that no crash leaves a tail that seems to follow the snapshot. */
  void deleteSegments() throws IOException {
    List<Path> all = segmentsNamed(SEGMENT);
    for (int i = all.size() - 1; i >= 0; i--) {
      Files.delete(all.get(i));
      syncTruncation();
    }
  }

  private List<Path> segmentsNamed(String pattern) throws IOException {
    return Durable.list(segments).stream()
        .filter(file -> String.valueOf(file.getFileName()).matches(pattern))
        .sorted(Comparator.comparingLong(LogFolder::lastNumber))
        .toList();
  }

  private static long firstNumber(Path segment) {
    return Long.parseLong(segment.toString().replaceAll(".*_|-[0-9]+$", ""));
  }

  private static long lastNumber(Path segment) {
    return Long.parseLong(segment.toString().replaceAll(".*[_-]", ""));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
