package dev.tidemark.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator says of itself, without asking the others.
 *
 * @param role {@code leader}, {@code follower}, {@code rejoining}, {@link #UNFOUNDED} or {@code
 *     out}
 * @param ready whether it has rejoined, knows a leader, holds every jar and has room for more
 * @param detail what it is waiting for, or why it took itself out
 * @param leader the URL of the leader that it knows of
 * @param chunkBytesSent artifact bytes sent to workers, clients and coordinators since it started
 * @param supports the newest cluster version that its release knows; null before 0.7.0
 * @param start a random number that it draws at each start
 * @param upMillis the time since that start
 * @param landmark from the leader only: a value for that key of the coordinators' files
 */
public record NodeStatus(
    String id,
    String role,
    boolean ready,
    @Nullable String detail,
    @Nullable String leader,
    List<Member> members,
    long appliedIndex,
    int missingChunks,
    long chunkBytesSent,
    long freeDiskBytes,
    @Nullable ClusterVersion supports,
    long start,
    long upMillis,
    @Nullable String landmark) {

  /** The role of a founder that has found all the founders' disks empty. */
  public static final String UNFOUNDED = "unfounded";

  public boolean knows(ClusterVersion version) {
    return supports != null && supports.isAtLeast(version);
  }

  public boolean holdsEveryJar() {
    return missingChunks == 0 && (role.equals("leader") || role.equals("follower"));
  }
}
