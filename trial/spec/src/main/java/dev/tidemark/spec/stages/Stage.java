package dev.tidemark.spec.stages;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.spec.expression.Type;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a contract: a rule, which its kind names, then formulas, then a filter.
 *
 * @param from the streams that it reads; several are a union
 * @param operator the name or uid of the job's operator, for a kind that keeps state
 * @param key the fields by which it keeps state, or null to go by the job's own key
 * @param fields the formulas of the fields that it adds, in order
 */
public record Stage(
    String name,
    Kind kind,
    List<String> from,
    @Nullable String operator,
    @Nullable List<String> key,
    @Nullable Window window,
    @Nullable Join join,
    @Nullable Model model,
    Map<String, String> fields,
    @Nullable String filter) {

  /** In place of a filter's condition: the job may drop any record here. */
  public static final String UNKNOWN = "unknown";

  /** A stage's rule. */
  public enum Kind {
    /** A map, a filter or a union: it passes each record on. */
    PLAIN,
    /** Whatever the job makes here is taken as it comes. */
    UNCHECKED,
    DEDUPLICATION,
    WINDOW,
    JOIN,
    MODEL
  }

  /** How records are grouped in time. */
  public enum Shape {
    TUMBLING,
    SLIDING,
    SESSION,
    CALENDAR
  }

  /** The length of a calendar window. A week begins on Monday. */
  public enum Period {
    DAY,
    WEEK,
    MONTH
  }

  /** How many records the job makes each time that a window fires. */
  public enum Rows {
    ONE,
    ANY
  }

  /** What a later total of an earlier window does to this one. */
  public enum Updates {
    REPLACE,
    ADD
  }

  /**
   * A keyed window.
   *
   * @param sizeMillis for sessions the gap, and for a calendar the usual length
   * @param offsetMillis under a calendar, how far from local midnight a window begins
   * @param early whether it may fire before its end
   * @param repeats whether it may fire again with the same records once its end has passed
   * @param purges whether a firing may empty it
   * @param byClock whether it goes by processing time
   */
  public record Window(
      Shape shape,
      long sizeMillis,
      long slideMillis,
      long offsetMillis,
      @Nullable Period period,
      @Nullable String zone,
      long latenessMillis,
      boolean early,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean repeats,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean purges,
      Rows rows,
      Updates updates,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byClock) {
    /** One in event time. */
    public Window(
        Shape shape,
        long sizeMillis,
        long slideMillis,
        long offsetMillis,
        @Nullable Period period,
        @Nullable String zone,
        long latenessMillis,
        boolean early,
        boolean repeats,
        boolean purges,
        Rows rows,
        Updates updates) {
      this(
          shape,
          sizeMillis,
          slideMillis,
          offsetMillis,
          period,
          zone,
          latenessMillis,
          early,
          repeats,
          purges,
          rows,
          updates,
          false);
    }

    /** Whether one window may fire more than once. */
    public boolean firesAgain() {
      return latenessMillis > 0 || early || repeats;
    }
  }

  /** Which records of the other stream are a record's partners. */
  public enum JoinKind {
    /** The newest that is not after it, by event time. */
    AS_OF,
    /** The one that arrived last. */
    LATEST,
    /** Each in an interval around it, as by Flink's interval join. */
    INTERVAL,
    /** Each, whenever it comes. */
    INNER
  }

  /**
   * A keyed join.
   *
   * @param key the partners' fields that equal the stage's key
   * @param prefer a partner's field; of several partners with one time, the greatest counts
   * @param firstWins whether the first to arrive counts among those that are still tied
   */
  public record Join(
      String with,
      List<String> key,
      JoinKind kind,
      long fromMillis,
      long toMillis,
      @Nullable String prefer,
      boolean firstWins,
      boolean dropUnmatched,
      boolean dropLatePartners) {

    /** Whether a record has at most one partner. */
    public boolean looksUp() {
      return kind == JoinKind.AS_OF || kind == JoinKind.LATEST;
    }
  }

  /** The user's sequential model, and the fields of the records that it emits. */
  public record Model(String type, Map<String, Type> emits) {
    public Layout layout(String stage) {
      return new Layout(
          emits.entrySet().stream()
              .map(field -> new Layout.Slot(field.getKey(), field.getValue(), stage))
              .toList());
    }
  }

  public Stage withFormulas(Map<String, String> others, @Nullable String condition) {
    return new Stage(name, kind, from, operator, key, window, join, model, others, condition);
  }

  public List<String> reads() {
    return join == null ? from : Stream.concat(from.stream(), Stream.of(join.with())).toList();
  }

  public List<String> writes() {
    return switch (kind) {
      case PLAIN, UNCHECKED, MODEL -> List.of(name);
      case DEDUPLICATION -> List.of(name, name + Graph.DUPLICATES);
      case WINDOW -> List.of(name, name + Graph.LATE);
      case JOIN -> {
        JoinKind how = join == null ? JoinKind.INNER : join.kind();
        yield how == JoinKind.INNER
            ? List.of(name)
            : List.of(name, name + (how == JoinKind.INTERVAL ? Graph.LATE : Graph.UNMATCHED));
      }
    };
  }

  /** Whether what it does may depend on watermarks. */
  public boolean usesEventTime() {
    return (window != null && !window.byClock())
        || kind == Kind.MODEL
        || (join != null && (join.kind() == JoinKind.AS_OF || join.kind() == JoinKind.INTERVAL));
  }
}
