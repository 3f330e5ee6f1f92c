package dev.tidemark.flink.jdbc.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.sim.spi.EngineFailure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * All that a driver sends before it waits for a reply.
 *
 * @param rounds the executions between one message that the server answers with "ready" and the
 *     next. After an error it skips the rest of a round
 */
record Request(List<Message> messages, List<Execution> executions, List<List<Execution>> rounds) {
  /**
   * One statement with one row of parameters.
   *
   * @param messages those that would run it again on another connection
   */
  record Execution(Statement statement, long lineage, List<Message> messages) {
    /** As they were sent, without the names of the portal and the statement. */
    ByteBuffer parameters() {
      for (Message message : messages) {
        if (message.type == 'B') {
          ByteBuffer body = message.body();
          Message.text(body);
          Message.text(body);
          return body.slice();
        }
      }
      return ByteBuffer.allocate(0);
    }
  }

  boolean has(Sql.Verb verb) {
    for (Execution each : executions) {
      if (each.statement.verb() == verb) {
        return true;
      }
    }
    return false;
  }

  /** Reads one connection's requests, which refer to statements that earlier ones have prepared. */
  static final class Reader {
    private static final int TEXT = 25;
    private static final int VARCHAR = 1043;
    private static final int LONGEST_RELATIVE_TIME = 32;

    private record Prepared(Statement statement, Message parse, ByteBuffer types) {}

    private record Bound(Prepared prepared, Message bind) {}

    private final Postgres database;
    private final Map<String, Prepared> statements = new HashMap<>();
    private final Map<String, Bound> portals = new HashMap<>();

    Reader(Postgres database) {
      this.database = database;
    }

    Request read(List<Message> written, ToLongFunction<Statement> lineages) {
      Request request = new Request(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      List<Execution> round = new ArrayList<>();
      for (Message message : written) {
        ByteBuffer body = message.body();
        Message sent = message;
        switch (message.type) {
          case 'Q' -> {
            List<Statement> all = database.statementsOf(Message.text(body));
            sent = Message.query(database.sqlOf(all.get(0).sql().text).sent);
            for (Statement each : all) {
              round.add(new Execution(each, lineages.applyAsLong(each), List.of(sent)));
            }
          }
          case 'P' -> sent = parse(body);
          case 'B' -> bind(message, body);
          case 'E' -> {
            Bound bound = Objects.requireNonNull(portals.get(Message.text(body)));
            Statement statement = bound.prepared.statement;
            List<Message> again = List.of(bound.prepared.parse, bound.bind, message);
            round.add(new Execution(statement, lineages.applyAsLong(statement), again));
          }
          case 'C' -> (body.get() == 'S' ? statements : portals).remove(Message.text(body));
          case 'D', 'S', 'H' -> {}
          default -> throw unknown();
        }
        request.messages.add(sent);
        if (message.endsRequest()) {
          request.rounds.add(round);
          request.executions.addAll(round);
          round = new ArrayList<>();
        }
      }
      if (!written.get(written.size() - 1).endsRequest()) {
        throw unknown();
      }
      return request;
    }

    private static EngineFailure unknown() {
      return new EngineFailure("A trial cannot use PostgreSQL's large objects, or pipelining.");
    }

    private Message parse(ByteBuffer body) {
      String name = Message.text(body);
      String text = Message.text(body);
      byte[] head = (name + '\0' + database.sqlOf(text).sent + '\0').getBytes(UTF_8);
      ByteBuffer types = body.slice();
      Message parse =
          new Message(
              'P', ByteBuffer.allocate(head.length + body.remaining()).put(head).put(body).array());
      statements.put(name, new Prepared(database.statementsOf(text).get(0), parse, types));
      return parse;
    }

    private void bind(Message bind, ByteBuffer body) {
      String portal = Message.text(body);
      Prepared prepared = Objects.requireNonNull(statements.get(Message.text(body)));
      portals.put(portal, new Bound(prepared, bind));
      int formats = Short.toUnsignedInt(body.getShort());
      body.position(body.position() + formats * Short.BYTES);
      for (int i = 0, count = Short.toUnsignedInt(body.getShort()); i < count; i++) {
        int length = Math.max(0, body.getInt());
        int type = prepared.types.getInt(Short.BYTES + i * Integer.BYTES);
        boolean mayBeTime =
            type == 0 || ((type == TEXT || type == VARCHAR) && prepared.statement.castsToTime());
        if (mayBeTime && length <= LONGEST_RELATIVE_TIME) {
          String value = Message.text(body, length);
          if (Clocks.isRelative(value)) {
            String what = "the parameter '%s', which may be the machine's time".formatted(value);
            throw prepared.statement.sql().refusal(what);
          }
        }
        body.position(body.position() + length);
      }
    }
  }
}
