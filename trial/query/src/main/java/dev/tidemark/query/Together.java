package dev.tidemark.query;

import dev.tidemark.query.run.Company;
import dev.tidemark.query.sql.Program;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Several questions about one seed's events, which are answered at once, so that what their queries
 * have in common is computed once. Ask them all before you get the first answer.
 */
public final class Together {
  /** It throws if its query fails on the events, as by dividing by zero. */
  public interface Answer<T> {
    T get() throws SQLException;
  }

  final TrueEvents events;
  private final List<Company.Member> asked = new ArrayList<>();

  public Together(TrueEvents events) {
    this.events = events;
  }

  /**
   * A query's rows, as {@link Query#run} gives them.
   *
   * @param empty makes what they are put into
   */
  public <T> Answer<T> rowsOf(
      Query query,
      boolean inTable,
      Supplier<T> empty,
      Function<T, Consumer<Map<String, Object>>> adding) {
    return ask(
        query,
        query.program,
        () -> {
          T rows = empty.get();
          query.run(events, inTable, adding.apply(rows));
          return rows;
        });
  }

  <T> Answer<T> ask(Query query, Program program, Answer<T> alone) {
    // The job's functions run on a thread of their own.
    if (query.callsTheJob()) {
      return alone;
    }
    List<T> answer = new ArrayList<>();
    asked.add(
        new Company.Member(
            program.plan(),
            () -> {
              try {
                answer.add(alone.get());
              } catch (SQLException perhapsOnAColumnOfAnother) {
                // It runs again alone, and then fails only for its own sake.
              }
            }));
    return () -> {
      List<Company.Member> members = List.copyOf(asked);
      asked.clear();
      events.inCompany(members);
      return answer.isEmpty() ? alone.get() : answer.get(0);
    };
  }
}
