package dev.tidemark.spec;

import static dev.tidemark.spec.yaml.Scalars.CLASS;
import static dev.tidemark.spec.yaml.Scalars.DURATION;
import static dev.tidemark.spec.yaml.Scalars.FLAG;
import static dev.tidemark.spec.yaml.Scalars.LITERAL;
import static dev.tidemark.spec.yaml.Scalars.POSITIVE_DURATION;
import static dev.tidemark.spec.yaml.Scalars.SIGNED_DURATION;
import static dev.tidemark.spec.yaml.Scalars.TEXT;
import static dev.tidemark.spec.yaml.Scalars.choice;
import static dev.tidemark.spec.yaml.Scalars.number;
import static dev.tidemark.spec.yaml.Setting.defaulted;
import static dev.tidemark.spec.yaml.Setting.optional;
import static dev.tidemark.spec.yaml.Setting.required;
import static dev.tidemark.spec.yaml.Setting.section;
import static dev.tidemark.spec.yaml.Setting.shortSection;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.RowSpelling;
import dev.tidemark.spec.contract.TimeUnit;
import dev.tidemark.spec.fields.Wire;
import dev.tidemark.spec.read.LifeReader;
import dev.tidemark.spec.yaml.Includes;
import dev.tidemark.spec.yaml.Scalars;
import dev.tidemark.spec.yaml.Setting;
import dev.tidemark.spec.yaml.Shape;
import dev.tidemark.spec.yaml.Shape.ListOf;
import dev.tidemark.spec.yaml.Shape.MapOf;
import dev.tidemark.spec.yaml.Shape.Section;

/** The keys of a spec's {@code contract} section. See {@link Definition}. */
final class ContractDefinition {
  private static final Shape TEXTS = new MapOf(TEXT);
  private static final Shape FORMAT = choice(Wire.Format.class);
  private static final Section LIFE =
      section(
          optional(
              "field",
              TEXT,
              "The field that says which step an event is. Without it and `steps`, a life has one event."),
          optional(
              "steps",
              new ListOf(TEXT),
              "Its values, in the order of event time, as in `[PLACED, FILLED*, PAID|CANCELLED?]`. `?` is at most once, `*` any number of times, and `+` at least once."),
          optional(
              "of",
              TEXT,
              "An `id` or `uuid` field that each life has to itself. By default each life has a `key` of its own."),
          optional("same", new ListOf(TEXT), "The fields that do not change within a life."),
          optional(
              "lasts",
              Scalars.of("duration or range", LifeReader::lasts),
              "The longest time from a life's first event to its last, or a range such as `1s..30m`. By default up to the span."),
          defaulted(
              "in-order",
              FLAG,
              "false",
              "Whether a life's events also arrive in their order, in one partition."),
          optional(
              "after",
              TEXT,
              "Another input with lives. Each life of this one has the key of one of those, and begins after it."),
          optional(
              "within",
              Scalars.of("duration or range", LifeReader::lasts),
              "With `after`: the longest time between the first events of the two lives, or a range."));
  private static final Section SAMPLE =
      shortSection(
          required(
              "file",
              TEXT,
              "A dump of the topic, in any form of a [recording](logs.md#recorded-inputs). Its first 1,000 records count."),
          optional(
              "ids",
              new ListOf(TEXT),
              "The fields beside the key that get new values in each copy, such as a trade's id."),
          defaulted(
              "keep-keys",
              FLAG,
              "false",
              "Whether every copy has the sample's own keys, and not new ones. For a SQL script it is true."),
          optional(
              "drawn",
              new ListOf(TEXT),
              "The fields that are drawn, and aimed at thresholds, in the sample's range or the one in `fields`."));
  private static final Setting SCHEMA =
      optional(
          "schema",
          TEXT,
          "An `.avsc` file, the schema itself as a string, or a Protobuf descriptor set.");
  private static final Setting MESSAGE =
      optional(
          "message",
          TEXT,
          "The full name of a [Protobuf](workloads.md#protobuf) message in the `schema`.");
  private static final Setting CODEC =
      optional("codec", CLASS, "A `Codec` class, for a format of your own.");
  private static final Setting LINEAGE =
      defaulted(
          "lineage",
          choice(Contract.LineageCheck.class),
          "checked",
          "Whether rows must carry the lineage of their inputs through this stage.");

  private static final Section WATERMARKS =
      shortSection(
          required(
              "disorder",
              DURATION,
              "A watermark is the largest time so far, less this, less 1 ms."),
          defaulted(
              "idleness",
              DURATION,
              "0",
              "How long a partition must be silent to count as idle; 0 for never."),
          defaulted("interval", POSITIVE_DURATION, "200ms", "How often watermarks are sent."),
          defaulted(
              "per-partition",
              FLAG,
              "true",
              "Whether each partition has a watermark, or each task has one for all that it reads."),
          defaulted(
              "filtered-advance",
              FLAG,
              "true",
              "Whether events that the filter drops advance the watermark."),
          defaulted(
              "unreadable-advance",
              FLAG,
              "false",
              "Whether unreadable records advance it, by their timestamps in the log. It needs `timestamp: event-time`."),
          optional(
              "wakes-at-once",
              FLAG,
              "Whether an idle source must say that it is active as soon as it reads, and not with its next watermark. By default true, but false for Flink, whose own sources wait."));

  private static final Section VERSION =
      shortSection(
          SCHEMA,
          optional(
              "fields",
              TEXTS,
              "The record's fields that differ from the true ones in name, unit or spelling, as in `amountMills: amount * 10` or `ts: time as iso`."),
          optional(
              "defaults",
              new MapOf(LITERAL),
              "The true values of fields that this version lacks. By default, those in the newest schema that has one."),
          optional(
              "unreadable-by",
              new ListOf(TEXT),
              "The consumers that cannot read this version. `old if kind == 'APP'` names only the records with that symbol."));

  private static final Section INPUT =
      section(
          optional(
              Includes.KEY,
              TEXT,
              "A file with any of these keys, which [several specs share](#sharing-a-topic)."),
          optional(
              "key",
              new ListOf(TEXT),
              "The field that holds the key, or a list of up to 8. Without one, all events share a key."),
          optional(
              "time",
              TEXT,
              "The field that holds the event time. Without one, only the record's timestamp in the log does."),
          optional(
              "time-unit",
              choice(TimeUnit.class),
              "What `time` counts since 1970, where no schema or mapping says so. A [recorded](logs.md#recorded-inputs) input must say it. Generated times are by default in `millis`."),
          optional(
              "timestamp",
              choice(Contract.Timestamp.class),
              "What a record's [timestamp in the log](workloads.md#timestamps) is. By default `send-time`, or `event-time` if there is no `time`."),
          optional(
              "fields",
              new MapOf(new ListOf(TEXT)),
              "The true fields, each with a description or a list of symbols. Those of a schema need no mention."),
          optional(
              "format",
              FORMAT,
              "By default `protobuf` with a message, `confluent-avro` with only a schema, `codec` with a codec, and otherwise `json`."),
          SCHEMA,
          MESSAGE,
          CODEC,
          optional(
              "template",
              TEXT,
              "The [text](workloads.md#lines-of-text) of each record, as in `\"{card},{ts},{cents}\"`."),
          optional(
              "versions",
              new MapOf(VERSION),
              "The producer versions by name, oldest first, in place of one `schema`."),
          optional(
              "record-key",
              TEXT,
              "The field that a record's [key](workloads.md#record-keys-and-headers) holds, as text, or `none`. By default the `key`, if that is one field."),
          optional(
              "key-format",
              choice(Contract.KeyFormat.class),
              "How the record's key holds the fields of `key`; `int` and `long` are big-endian bytes. By default `text`, but Debezium's is in the format of its values."),
          optional(
              "key-schema",
              TEXT,
              "The `.avsc` file of a key in Avro. By default its fields are `string` and `long`."),
          optional(
              "key-prefix",
              TEXT,
              "What the record's key leaves off the names of its fields, as Flink's `key.fields-prefix`."),
          defaulted(
              "key-in-value",
              FLAG,
              "true",
              "Whether a value with no schema also holds the field that the record's key does."),
          optional(
              "headers",
              TEXTS,
              "The field that each header holds, as text, as in `source-system: source`. A null leaves the header out."),
          optional(
              "changelog",
              choice(Contract.Changelog.class),
              "Its records [insert, update and delete](changelogs.md) the row of their `key`."),
          optional(
              "sample",
              SAMPLE,
              "[Real records](workloads.md#samples), of which each trial plays many copies. They take the place of `fields`."),
          optional(
              "life",
              LIFE,
              "Its events are the steps of [lives](workloads.md#life-cycles), such as those of orders."),
          optional("filter", TEXT, "An expression; only events for which it is true count."),
          optional(
              "from",
              TEXT,
              "`SPEC#OUTPUT`: its records are what [another job](logs.md#chains) commits under the same seed."),
          optional(
              "backlog",
              choice(Logs.Backlog.class),
              "With `from`: whether the job may drop [the events that a fault upstream makes late](logs.md#a-backlog-that-comes-late). By default `kept`."),
          optional(
              "deduplicate-by",
              TEXT,
              "An `id` or `uuid` field. A record that is [sent again](workloads.md#records-that-are-sent-twice) must not count."),
          optional(
              "max-ahead",
              DURATION,
              "An event that is stamped further ahead of its time of sending must be [set aside](workloads.md#implausible-times), as an unreadable record is."),
          optional(
              "watermarks",
              WATERMARKS,
              "The rule that the source's watermarks are held to. Leave it out if the job has no event time."),
          optional(
              "unreadable",
              TEXT,
              "The output for records that a consumer cannot read, or `dropped`."));

  private static final Section WINDOW =
      section(
          optional("input", TEXT, "By default the first input."),
          optional(
              "stage",
              TEXT,
              "The stage that holds the window. By default `window`; a Flink job's is found in its graph."),
          optional("tumbling", POSITIVE_DURATION, "The size of tumbling windows."),
          optional("sliding", POSITIVE_DURATION, "The size of sliding windows."),
          optional(
              "slide",
              POSITIVE_DURATION,
              "How far apart sliding windows start; at least a thousandth of their size."),
          optional("session", POSITIVE_DURATION, "The gap that ends a session."),
          defaulted(
              "offset",
              SIGNED_DURATION,
              "0",
              "Shifts the boundaries of tumbling and sliding windows."),
          defaulted("lateness", DURATION, "0", "The allowed lateness."),
          required(
              "late", TEXT, "The output for events beyond the allowed lateness, or `dropped`."),
          LINEAGE);

  private static final Section JOIN =
      section(
          required(
              "input", TEXT, "The input whose events are the partners of the window's results."),
          optional(
              "stage",
              TEXT,
              "The stage that holds the join. By default `join`; a Flink job's is found in its graph."),
          defaulted(
              "kind",
              choice(Contract.JoinKind.class),
              "as-of",
              "The key's newest event up to the result's stamp, which is its end less 1 ms, or each event in an interval around it."),
          optional(
              "from",
              SIGNED_DURATION,
              "The earliest partner of an interval join, relative to the stamp."),
          optional("to", SIGNED_DURATION, "The latest partner of an interval join, inclusive."),
          defaulted(
              "ties",
              choice(Contract.Ties.class),
              "last",
              "Which of several as-of partners with one time counts, in order of arrival."),
          defaulted(
              "late",
              TEXT,
              "used",
              "What becomes of a partner at or behind the join's watermark: `used`, `dropped`, or an output."),
          defaulted(
              "drop-unmatched",
              FLAG,
              "false",
              "Whether a result with no as-of partner gives no row."),
          defaulted(
              "drop-updates",
              FLAG,
              "false",
              "Whether the join may drop a window's later firings, as Flink's interval join does."),
          LINEAGE);

  private static final Section OUTPUT =
      shortSection(
          SCHEMA,
          optional(
              "from",
              TEXT,
              "Under `stages`: the stream that it holds. By default the last stage's."),
          optional(
              "format",
              FORMAT,
              "By default `protobuf` with a message, and `codec` with a codec; otherwise as the first input, or `confluent-avro` if only this has a schema. Under a model or a query, `json` stands in for `avro` with no schema."),
          MESSAGE,
          CODEC,
          optional(
              "fields",
              TEXTS,
              "The formula of each field, or `ignored`. A late row's fields are by default the event's own."),
          optional(
              "summed",
              new ListOf(TEXT),
              "Under `compare`: numbers that are [added up](contracts.md#rows-by-the-clock) over the rows which agree in all other fields."),
          optional(
              "query",
              TEXT,
              "A [SQL query](contracts.md#a-query) over the inputs that gives the right rows. It stands alone, or beside `compare`."),
          optional(
              "let", TEXTS, "Formulas that the fields may use, and that the row does not hold."),
          optional(
              "filter",
              TEXT,
              "A condition on a result's formulas; only results for which it is true have a row."),
          defaulted(
              "tolerance",
              number(1),
              "0",
              "The error that a floating-point field may have: relative, or absolute for values below 1."),
          defaulted(
              "guarantee",
              choice(Contract.Guarantee.class),
              "exactly-once",
              "How often a row may be committed."),
          optional(
              "key",
              new ListOf(TEXT),
              "With `stages`, `compare` or `model`: the fields by which an upsert's rows replace each other."),
          optional(
              "record-key",
              TEXT,
              "The formula of a Kafka record's key, which is read as UTF-8 text, or `ignored`."),
          optional("headers", TEXTS, "The same, for each header that is named."),
          defaulted(
              "key-in-value",
              FLAG,
              "true",
              "If false, the key's fields are read from the record's key: a JSON object, or the text of a `key` of one field."),
          optional(
              "times",
              new MapOf(choice(RowSpelling.Time.class)),
              "How JSON spells each timestamp of a `query`. By default `sql`, as in `2026-01-31 12:00:00`. `iso` has a `T`, and `-utc` adds a `Z`."),
          optional(
              "order",
              choice(Contract.Order.class),
              "Whether a record key's rows must be committed [in order](checks.md#order). By default `by-key` with a `record-key`, and otherwise `any`."),
          optional(
              "writes",
              choice(Contract.Writes.class),
              "Whether an upsert must write [an update that changes no compared field](checks.md#updates-that-change-nothing). By default it need not, if some other update shows in those fields."),
          optional(
              "max-delay",
              DURATION,
              "How far event time may pass a row before it is [too late](checks.md#rows-that-come-too-late). By default a timer may be rounded up by five minutes."),
          optional(
              "holds",
              choice(Contract.Holds.class),
              "Follows from the `late` and `unreadable` keys that name it. Write `unchecked` for a sink that the contract leaves out."));

  private static final Section MODEL =
      shortSection(
          required("class", CLASS, "A `SequentialModel` class."),
          optional(
              "stage",
              TEXT,
              "The stage whose arrivals it is given. By default `window`; in a Flink job, the only window operator."));

  static final Section CONTRACT =
      section(
          required(
              "inputs",
              new MapOf(INPUT),
              "The topics that the pipeline reads, by name; at most 8."),
          optional(
              "ddl",
              TEXT,
              "A file with a script's [tables as production has them](flink-sql.md#what-the-ddl-says)."),
          optional(
              "window",
              WINDOW,
              "The keyed window. A contract has one of `window`, `stages`, `model` and `compare`, or else a `query` for each output."),
          optional(
              "stages",
              new MapOf(StageDefinition.STAGE),
              "The [stages](stages.md) of a Flink job by name, each after those that it reads; at most 64."),
          optional(
              "model",
              MODEL,
              "Your class, which is given the arrivals and says what the rows must be."),
          optional(
              "compare",
              choice(Contract.Compare.class),
              "Compares the rows with the job's own in a run without faults. The business logic is not checked."),
          optional(
              "join",
              JOIN,
              "Pairs each window result with events of the same key from another input."),
          required(
              "outputs",
              new MapOf(OUTPUT),
              "The topics that the pipeline writes, by name. Under a `window`, exactly one holds the results."),
          optional(
              "logic",
              CLASS,
              "A `BusinessLogic` class that computes the fields marked `by logic`."));

  private ContractDefinition() {}
}
