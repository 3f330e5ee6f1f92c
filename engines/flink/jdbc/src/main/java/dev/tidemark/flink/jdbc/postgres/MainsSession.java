package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.jdbc.tables.MainsTables;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** A connection of the main method. No fault falls on it, and no task would see what it wrote. */
final class MainsSession implements Peer {
  private static final Set<Sql.Verb> HARMLESS =
      EnumSet.of(Sql.Verb.READ, Sql.Verb.CREATE, Sql.Verb.BEGIN, Sql.Verb.COMMIT, Sql.Verb.LOCAL);

  private final Backend backend;
  private final Request.Reader reader;
  private boolean closed;

  MainsSession(Postgres database, Backend backend) {
    this.backend = backend;
    reader = new Request.Reader(database);
  }

  @Override
  public List<Message> greeting() {
    return backend.greeting;
  }

  @Override
  public List<Message> answer(List<Message> written) {
    Request request = reader.read(written, statement -> 0);
    List<Statement> statements =
        request.executions().stream().map(Request.Execution::statement).toList();
    for (Statement each : statements) {
      if (!HARMLESS.contains(each.verb())) {
        throw each.sql().refusal("a write by the main method");
      }
    }
    List<Message> replies = backend.exchange(request.messages(), notice -> {});
    long skipped =
        replies.stream()
            .filter(
                each -> each.type == 'N' && each.field('M').endsWith("already exists, skipping"))
            .count();
    List<Statement> creating =
        statements.stream().filter(each -> each.verb() == Sql.Verb.CREATE).toList();
    if (skipped < creating.size()) {
      throw creating
          .get(0)
          .sql()
          .refusal("a CREATE of what is not there. Add it to pipeline.tables");
    }
    replies.stream()
        .filter(each -> each.type == 'E' && each.field('M').endsWith("does not exist"))
        .forEach(
            error -> MainsTables.missed("what pipeline.tables lacks (" + error.field('M') + ")"));
    return replies;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    backend.close();
  }
}
