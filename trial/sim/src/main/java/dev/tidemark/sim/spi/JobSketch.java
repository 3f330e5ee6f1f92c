package dev.tidemark.sim.spi;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a job's graph says that it does. It is a starting point for a person who writes a contract,
 * and no trial ever reads it.
 *
 * @param leftOut a sentence for each place where the job may write that is not among the outputs
 * @param lookups the names of its asynchronous operators
 * @param readings what it made of each sample
 * @param sinkColumns those of a script's tables, in SQL
 */
public record JobSketch(
    List<Input> inputs,
    List<Output> outputs,
    List<Window> windows,
    List<Join> joins,
    List<Stage> stages,
    List<String> leftOut,
    boolean takesCheckpoints,
    List<String> lookups,
    List<Reading> readings,
    Map<String, String> sinkColumns) {

  /** The same job, where a registry has these schemas for the topics of its inputs. */
  public JobSketch withSchemas(Map<String, String> byTopic) {
    List<Input> known =
        inputs.stream()
            .map(
                each ->
                    each.withSchema(
                        byTopic.get(Objects.requireNonNullElse(each.end.topic, each.end.operator))))
            .toList();
    return new JobSketch(
        known,
        outputs,
        windows,
        joins,
        stages,
        leftOut,
        takesCheckpoints,
        lookups,
        readings,
        sinkColumns);
  }

  /** The same job, with each window as a stage of which nothing is known. */
  public JobSketch withUnknownWindows() {
    List<Stage> unknown =
        stages.stream()
            .map(
                each ->
                    each.kind.isWindow() && each.kind != Stage.Kind.CLOCK_WINDOW
                        ? new Stage(each.name, Stage.Kind.STATEFUL, each.from, Map.of())
                        : each)
            .toList();
    return new JobSketch(
        inputs,
        outputs,
        windows,
        joins,
        unknown,
        leftOut,
        takesCheckpoints,
        lookups,
        readings,
        sinkColumns);
  }

  /**
   * A record to try on the input with this place.
   *
   * @param schema what a registry would say that it was written with
   * @param framed whether it begins with that schema's id, as in Confluent's frame
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Sample(int input, byte[] value, @Nullable String schema, boolean framed) {}

  /**
   * What a job's deserializer and its functions without state make of one record.
   *
   * @param error what one of them threw
   * @param values all that the elements hold which they made of it, as text
   * @param keys the values in each key that is taken from it
   * @param time the timestamp that an assigner gives it
   * @param watermark what a generator sends that has seen this record alone
   */
  public record Reading(
      @Nullable String error,
      List<String> values,
      List<List<String>> keys,
      @Nullable Long time,
      @Nullable Long watermark) {}

  /** A Protobuf message's full name, and its descriptor set in Base64. */
  public record Message(String name, String descriptors) {}

  /**
   * One end of the job.
   *
   * @param topic null if the job works it out as it runs
   * @param schema an Avro schema that the connector or its records carry
   * @param registry whether a class of the connector is named after a schema registry
   * @param fields by its name in a spec, each field's type: a simple name, an enum's symbols
   *     between [ and ], or {@code time} and perhaps its pattern
   * @param changelog null if each record is a fact by itself
   */
  public record End(
      String operator,
      @Nullable String topic,
      @Nullable String schema,
      @Nullable Message message,
      boolean registry,
      Map<String, String> fields,
      @Nullable Changelog changelog) {}

  /**
   * How the records at one end insert, update and delete the rows of a table.
   *
   * @param key the table's primary key; empty if the connector does not hold it
   * @param keyFormat that of an upsert source's record keys, in a spec's words
   * @param keyInValue whether a sink writes the key's fields into the value too
   */
  public record Changelog(
      Form form, List<String> key, @Nullable String keyFormat, boolean keyInValue) {
    /** What one record holds. */
    public enum Form {
      UPSERT,
      DEBEZIUM,
      DEBEZIUM_WITH_SCHEMA
    }
  }

  /**
   * A source. A duration is null if its watermark strategy shows none.
   *
   * @param readers its parallelism
   * @param code the classes that its records meet, and for a lambda {@code CLASS#METHOD}
   * @param keyColumns those by which the first of SQL's operators groups its rows
   * @param parsed the fields of each class that this code has a parser make
   * @param symbols the texts that SQL compares each column with
   */
  public record Input(
      End end,
      @Nullable Long disorderMillis,
      @Nullable Long idlenessMillis,
      int readers,
      Set<Trait> traits,
      List<String> code,
      List<String> keyColumns,
      List<Map<String, String>> parsed,
      Map<String, List<String>> symbols) {
    private Input withSchema(@Nullable String schema) {
      End framed = new End(end.operator, end.topic, schema, null, true, end.fields, end.changelog);
      return schema == null
          ? this
          : new Input(
              framed,
              disorderMillis,
              idlenessMillis,
              readers,
              traits,
              code,
              keyColumns,
              parsed,
              symbols);
    }

    public boolean has(Trait trait) {
      return traits.contains(trait);
    }
  }

  /** What may be true of a source. */
  public enum Trait {
    FEEDS_WINDOW,
    FEEDS_KEYED_STATE,
    FEEDS_TABLES,
    /** It has a strategy that sends watermarks. */
    WATERMARKED,
    /** An operator after it makes its watermarks. */
    ASSIGNED_LATER,
    /** It is a function, which may set timestamps and send watermarks as it runs. */
    FUNCTION,
    /** Its elements are text, bytes or trees, which a later function takes apart. */
    UNTYPED,
    BROADCAST,
    HAS_STOPPING_OFFSETS
  }

  /** What reaches a sink from the first window. */
  public enum Rows {
    RESULTS,
    LATE,
    OTHER
  }

  /**
   * A sink.
   *
   * @param guarantee its delivery guarantee in the connector's words, if it has one
   * @param inDatabase whether it writes over JDBC to a kind of database that trials can run
   */
  public record Output(
      End end, Rows rows, @Nullable String guarantee, List<Flow> from, boolean inDatabase) {}

  /** A stream between stages: an input's, a stage's, or a window's late one, by their places. */
  public record Flow(Origin origin, int index) {
    /** Where it comes from. */
    public enum Origin {
      INPUT,
      STAGE,
      LATE
    }
  }

  /**
   * An operator that does more than map each record.
   *
   * @param millis as a {@link Window} has them
   */
  public record Stage(String name, Kind kind, List<Flow> from, Map<String, Long> millis) {
    /** What is known of it. */
    public enum Kind {
      FILTER,
      UNKNOWN,
      STATEFUL,
      /** It emits its total each time that it fires. */
      WINDOW,
      WINDOW_WITH_FUNCTION,
      /** In processing time. */
      CLOCK_WINDOW,
      TRIGGERED_WINDOW,
      /** Its trigger may also empty it. */
      PURGED_WINDOW;

      public boolean isWindow() {
        return this == WINDOW
            || this == CLOCK_WINDOW
            || this == WINDOW_WITH_FUNCTION
            || hasOwnTrigger();
      }

      public boolean hasOwnTrigger() {
        return this == TRIGGERED_WINDOW || this == PURGED_WINDOW;
      }
    }
  }

  /** A window, with the durations that it has under their names in {@code contract.window}. */
  public record Window(String stage, Map<String, Long> millis) {}

  /** An operator with two inputs after the window. An interval join has its bounds. */
  public record Join(String stage, Map<String, Long> millis) {}
}
