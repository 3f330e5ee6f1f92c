package dev.tidemark.coordinator.service;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.consensus.UnavailableException;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The log in the state's own terms: commands in, replies or refusals out. */
public final class Proposer {
  private final ReplicatedLog log;
  private final Queries queries;
  private final Executor executor;

  /**
   * @param executor where callers go on, so that they never hold up the thread that applies the log
   */
  public Proposer(ReplicatedLog log, Queries queries, Executor executor) {
    this.queries = queries;
    this.log = log;
    this.executor = executor;
  }

  ClusterVersion version() {
    return queries.version();
  }

  boolean allows(ClusterVersion needed) {
    return version().isAtLeast(needed);
  }

  CompletableFuture<Command.Reply> propose(Command command) {
    if (!allows(command.needs())) {
      return CompletableFuture.failedFuture(
          leads()
              ? new ApiException(
                  ApiError.Code.UNAVAILABLE,
                  "This waits until every coordinator is up and upgraded")
              : notLeading());
    }
    return log.submit(Documents.write(command))
        .thenApplyAsync(
            bytes -> {
              Command.Reply reply = Documents.read(bytes, Command.Reply.class);
              if (reply.refusal() != null) {
                throw new ApiException(reply.refusal().code(), reply.refusal().message());
              }
              return reply;
            },
            executor);
  }

  /** Reads once the local state holds all that any coordinator has shown to anyone. */
  public <T> CompletableFuture<T> read(Supplier<T> query) {
    return log.readBarrier().thenApplyAsync(nothing -> query.get(), executor);
  }

  /** Blocks until the local state is fit for a final answer, as for {@link #read}. */
  public void catchUp() {
    Threads.await(read(() -> true));
  }

  /** Only a shortcut that turns callers away early; safety never rests on it. */
  public void requireLeader() {
    if (!log.isLeader()) {
      throw notLeading();
    }
  }

  boolean leads() {
    return log.isLeader();
  }

  UnavailableException notLeading() {
    return new UnavailableException(log.status().explanation(), log.leader().orElse(null));
  }
}
