package dev.tidemark.simulation;

import dev.tidemark.consensus.LogStatus;
import dev.tidemark.consensus.Member;
import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.consensus.UnavailableException;
import dev.tidemark.consensus.gate.Position;
import dev.tidemark.coordinator.state.Ledger;
import dev.tidemark.protocol.stream.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One process's handle on the {@link LogModel}. It learns of everything in its own time. */
final class LogMember implements ReplicatedLog {
  private static final byte[] NO_REPLY = {};

  final Host host;
  private final EventLoop process;
  private final Member self;
  private final LogModel model;
  private final Ledger state;
  private final Set<LogModel.Entry> unanswered = new LinkedHashSet<>();
  private @Nullable Member leader;
  private long term;
  private int applied;

  LogMember(Host host, EventLoop process, String url, LogModel model, Ledger state) {
    this.host = host;
    this.process = process;
    this.model = model;
    this.state = state;
    self = new Member(host.name, host.name + ":2", url);
    try {
      applied = (int) state.appliedIndex();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isRunning() {
    return host.isRunning() && process.equals(host.process());
  }

  void lead(long electedTerm, int inherited) {
    process.execute(
        () -> {
          stepDown(null);
          apply(inherited);
          term = electedTerm;
          leader = self;
          state.leadershipGained();
        });
  }

  void follow(@Nullable LogMember elected, int committed) {
    Member named = elected == null ? null : elected.self;
    if (applied < committed || !Objects.equals(named, leader)) {
      process.execute(
          () -> {
            stepDown(named);
            apply(committed);
          });
    }
  }

  private void stepDown(@Nullable Member successor) {
    boolean led = isLeader();
    leader = successor;
    if (led) {
      state.leadershipLost();
      List.copyOf(unanswered).forEach(entry -> entry.reply().completeExceptionally(notLeading()));
      unanswered.clear();
    }
  }

  void applyThrough(int index) {
    process.execute(() -> apply(index));
  }

  void apply(int throughIndex) {
    while (applied < throughIndex) {
      LogModel.Entry entry = model.committed.get(applied++);
      try {
        byte[] reply = entry.command() == null ? NO_REPLY : state.apply(applied, entry.command());
        if (unanswered.remove(entry)) {
          entry.reply().complete(reply);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private CompletableFuture<byte[]> append(byte @Nullable [] command) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(notLeading());
    }
    LogModel.Entry entry = new LogModel.Entry(command, new CompletableFuture<>());
    unanswered.add(entry);
    model.append(entry, term);
    return entry.reply();
  }

  private UnavailableException notLeading() {
    return new UnavailableException(host.name + " does not lead", leader);
  }

  @Override
  public CompletableFuture<byte[]> submit(byte[] command) {
    return append(command);
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return append(null).thenAccept(reply -> {});
  }

  @Override
  public boolean isLeader() {
    return self.equals(leader);
  }

  @Override
  public Optional<Member> leader() {
    return Optional.ofNullable(leader);
  }

  @Override
  public LogStatus status() {
    return new LogStatus(
        LogStatus.Phase.RECOVERED, host.name, List.of(), isLeader(), term, applied, applied);
  }

  @Override
  public List<Member> members() {
    throw notModelled();
  }

  @Override
  public CompletableFuture<List<Member>> settledMembers() {
    throw notModelled();
  }

  @Override
  public Optional<Position> landmark() {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> addMember(Member member) {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> fillVacancy(Member member) {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> removeMember(String id) {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> replaceMember(String id, Member replacement) {
    throw notModelled();
  }

  @Override
  public void found() {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> declareGone(String id, String reason) {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> backup(Path folder) {
    throw notModelled();
  }

  @Override
  public CompletableFuture<Void> handOver() {
    throw notModelled();
  }

  @Override
  public void close() {}

  private static UnsupportedOperationException notModelled() {
    return new UnsupportedOperationException(
        "The model of the log has a fixed set of members, and no files");
  }
}
