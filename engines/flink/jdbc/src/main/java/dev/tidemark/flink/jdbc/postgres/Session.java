package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.api.StoreException;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.jdbc.tables.Transaction;
import dev.tidemark.sim.spi.Health;
import dev.tidemark.sim.spi.Killed;
import dev.tidemark.sim.spi.StoreCall;
import dev.tidemark.sim.spi.TaskHost;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One connection of one task. Each request crosses the network, so the store's faults fall on it:
 * it reaches the server now, later or never. If it is refused or unanswered, the connection is
 * broken for good, and the server rolls its transaction back.
 */
final class Session implements Peer {
  private record Call(StoreCall kind, String subject) {}

  /** What a server that is stopped in order says before it hangs up. Half of the breaks have it. */
  private static final Message SHUTDOWN =
      new Message(
          'E',
          "SFATAL\0VFATAL\0C57P01\0Mterminating connection due to administrator command\0\0"
              .getBytes(StandardCharsets.UTF_8));

  final Postgres database;
  final TaskHost host;
  final Map<String, String> settings;
  final Backend backend;

  /** Null also once a statement has failed, since nothing is then left of it. */
  @Nullable Transaction transaction;

  /** Whether the server takes nothing but the end of the transaction. */
  boolean failed;

  private final RunningTask task;
  private final Request.Reader reader;
  private long beganMicros;
  private boolean closed;

  /** Set while a request of a dead task may still arrive. */
  private @Nullable Killed killed;

  Session(Postgres database, RunningTask task, Map<String, String> settings, Backend backend) {
    this.database = database;
    this.task = task;
    this.settings = settings;
    this.backend = backend;
    host = task.host();
    reader = new Request.Reader(database);
  }

  @Override
  public List<Message> greeting() {
    return backend.greeting;
  }

  @Override
  public List<Message> answer(List<Message> written) throws IOException {
    if (killed != null) {
      throw killed;
    }
    if (closed) {
      throw new SocketException("Connection reset");
    }
    Request request = reader.read(written, each -> database.batches.lineageOf(each, task));
    Call call = callOf(request);
    List<Message> replies = new ArrayList<>();
    try {
      if (call != null) {
        host.databaseCall(
            call.kind, call.subject, health -> replies.addAll(arrive(request, health)));
      } else {
        Health health =
            request.has(Sql.Verb.READ) ? host.healthOf(database.store.queried()) : Health.UP;
        replies.addAll(health == Health.AWAY ? List.of() : arrive(request, health));
      }
    } catch (StoreException e) {
      close();
      if (host.epochNowMillis() % 2 == 0) {
        return List.of(SHUTDOWN);
      }
      throw new IOException(e.getMessage(), e);
    } catch (Killed death) {
      killed = death;
      throw death;
    }
    if (replies.isEmpty()) {
      close();
      throw new SocketException("Connection reset");
    }
    return replies;
  }

  /** The weightiest of the request's statements decides. */
  private @Nullable Call callOf(Request request) {
    Call call = null;
    String name = transaction == null ? "a new transaction" : transaction.name;
    boolean within = transaction != null || failed;
    for (Request.Execution execution : request.executions()) {
      Statement statement = execution.statement();
      within |= statement.verb() == Sql.Verb.BEGIN;
      Call own =
          switch (statement.verb()) {
            case WRITE ->
                within ? new Call(StoreCall.QUERY, name) : new Call(StoreCall.OVERWRITE, "a batch");
            case COMMIT -> new Call(StoreCall.COMMIT, name);
            case PREPARE -> new Call(StoreCall.PREPARE, name);
            case COMMIT_PREPARED -> new Call(StoreCall.COMMIT, preparedIn(statement));
            case ROLLBACK_PREPARED -> new Call(StoreCall.ABORT, preparedIn(statement));
            case READ, CREATE, BEGIN, LOCAL ->
                statement.readsPrepared()
                    ? new Call(StoreCall.QUERY, "the prepared transactions")
                    : null;
          };
      if (own != null && (call == null || !call.kind.commits())) {
        call = own;
      }
    }
    return call;
  }

  private String preparedIn(Statement statement) {
    Transaction known = database.prepared.get(statement.sql().transactionId());
    return known == null ? statement.sql().transactionId() : known.name;
  }

  private List<Message> arrive(Request request, Health health) {
    if (request.has(Sql.Verb.WRITE)) {
      for (Session other : List.copyOf(database.sessions)) {
        if (other.transaction != null && other.transaction.isOutlivedBy(host)) {
          other.end();
        }
      }
    }
    if (closed) {
      return List.of();
    }
    long nowMicros = database.store.clock.nextMicros(host);
    beganMicros = transaction == null ? nowMicros : beganMicros;
    if (database.readsClock && !failed) {
      backend.command(Clocks.setting(beganMicros, nowMicros));
    }
    AtomicReference<@Nullable Integer> awaited = new AtomicReference<>();
    List<Message> replies =
        backend.exchange(
            Rejections.messagesOf(request, health),
            notice ->
                Answer.awaitedIn(notice)
                    .ifPresent(
                        holder -> {
                          awaited.set(holder);
                          database.server.cancel(backend);
                        }));
    List<Message> shown = new Answer(this, request, awaited.get()).follow(replies);
    if (killed != null) {
      end();
    }
    if (request.has(Sql.Verb.READ) && replies.stream().anyMatch(each -> each.type == 'D')) {
      request.executions().forEach(this::noteRead);
    }
    return health == Health.UP
        ? shown
        : shown.stream().map(each -> Rejections.shown(each, health)).toList();
  }

  private void noteRead(Request.Execution execution) {
    Sql sql = execution.statement().sql();
    sql.relations().stream()
        .distinct()
        .filter(database.store::onlyReads)
        .forEach(
            table ->
                database.store.rereads.answered(
                    host, table, List.of(sql.text, execution.parameters())));
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    if (killed == null) {
      end();
    }
  }

  /** A task that was killed never closes its connections. */
  void closeIfForsaken(TaskHost other) {
    if (host.rolledBack() && host.restarts() < other.restarts() - 1 && killed == null) {
      end();
    }
  }

  private void end() {
    if (!closed) {
      closed = true;
      database.sessions.remove(this);
      backend.close();
      endTransaction(false);
    }
  }

  void endTransaction(boolean commits) {
    Transaction ending = transaction;
    transaction = null;
    if (ending != null) {
      database.end(host, ending, commits);
    }
  }
}
