package dev.tidemark.consensus;

import dev.tidemark.consensus.gate.Position;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One node's handle on a log that a group replicates. No method blocks, and every future ends.
 *
 * <p>A future fails with {@link UnavailableException} when the caller should try again, here or on
 * the leader, and with {@link RefusedException} when trying again cannot help. A command whose
 * future failed may still be applied, so commands must be idempotent.
 */
public interface ReplicatedLog extends AutoCloseable {
  /** The largest command that {@link #submit} takes. */
  int MAX_COMMAND_BYTES = 8 << 20;

  /**
   * On each founder of a new group: lets it begin the log if all the founders' logs are blank. It
   * holds until the node restarts. Never call it once the group has served.
   */
  void found();

  /** On the leader: the state's reply, once the command is synced on a majority and applied. */
  CompletableFuture<byte[]> submit(byte[] command);

  /**
   * On the leader: completes once the local state holds everything that any node had applied when
   * this was called. Concurrent calls share one log entry.
   */
  CompletableFuture<Void> readBarrier();

  /** Whether this node believes that it leads and can take commands. */
  boolean isLeader();

  /** The member that this node believes to lead. */
  Optional<Member> leader();

  /** The voters, as far as this node knows. */
  List<Member> members();

  /** On the leader: the voters, unless a change of them is not yet committed. */
  CompletableFuture<List<Member>> settledMembers();

  /**
   * On the leader: a committed entry, for the members to keep outside their disks. A group of four
   * or more grows only once they do; {@link dev.tidemark.consensus.gate.Landmarks} says why.
   */
  Optional<Position> landmark();

  /** What this node is doing or waiting for. */
  LogStatus status();

  /** On the leader: catches up a running node that was started to join, and makes it a voter. */
  CompletableFuture<Void> addMember(Member member);

  /** The same, without a check of landmarks. The last change must have been a removal. */
  CompletableFuture<Void> fillVacancy(Member member);

  /** On the leader: removes a voter, alive or not. */
  CompletableFuture<Void> removeMember(String id);

  /** On the leader: adds one voter and removes another, in the safer order. */
  CompletableFuture<Void> replaceMember(String id, Member replacement);

  /**
   * On the leader: steps down, and completes once another member leads. If too few others are up
   * and recovered to elect one, it fails as unavailable, and this node goes on leading.
   */
  CompletableFuture<Void> handOver();

  /**
   * On any node: it, and the members that it reaches, stop waiting for a member in order to rejoin.
   * The operator vouches that it never runs again; what only it remembered is lost. Logged. It
   * holds across restarts, until the member is removed or answers again.
   */
  CompletableFuture<Void> declareGone(String id, String reason);

  /** On the leader: writes a checked copy of all that is acknowledged to a new folder. */
  CompletableFuture<Void> backup(Path folder);

  /**
   * Has {@link #close} take a few seconds more if the node leaves a bare majority, so that its next
   * start can rejoin that without the absent members.
   */
  default void sealOnClose() {}

  /** Stops the node. The state is not called afterwards, and its owner closes it. */
  @Override
  void close();
}
