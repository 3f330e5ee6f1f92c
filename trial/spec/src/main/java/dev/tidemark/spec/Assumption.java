package dev.tidemark.spec;

import dev.tidemark.spec.text.Quantities;
import dev.tidemark.verdict.Names;
import org.jspecify.annotations.Nullable;

/**
 * Each hazard that a spec's {@code assume} section can take out of the world. The section's keys,
 * its reference page and the advice of {@code check} all come from this table. Only the keys are
 * stored, so the order is free.
 */
public enum Assumption {
  NO_UPSTREAM_TRANSACTIONS(
      "no producer of an input aborts a transaction",
      "An upstream producer may abort a transaction, and a consumer reads its records unless it is told not to.",
      "Set `isolation.level` to `read_committed` on the source."),
  FIXED_PARTITIONS(
      "no partition is added to an input while the job runs",
      "A partition may be added to a topic while the job runs, and only partition discovery finds it.",
      "Set `partition.discovery.interval.ms` above 0 on a `KafkaSource`, or `flink.partition-discovery.interval-millis` on a `FlinkKafkaConsumer`."),
  NO_SPARE_READERS(
      "no rescale gives a source more readers than it has partitions",
      "A rescale may leave a source's reader with no partition, and that reader holds back the watermark for ever.",
      "Call `withIdleness` on the watermark strategy, or set `table.exec.source.idle-timeout` in SQL, and give the contract's `watermarks` the same `idleness`."),
  BOUNDED_SOURCES_END(
      "a source that stops with `setBounded` also ends after a restore",
      "Before Kafka connector 5.1.0, a source with stopping offsets never ends once it is restored from a checkpoint, so its last windows never fire (FLINK-31006).",
      "Use connector 5.1.0 or later. With an older one, start a backfill that has failed again from the beginning, and assume this."),
  COMPATIBLE_CONNECTORS(
      "each release's Kafka connector restores the state of the other's source",
      "A connector may be unable to read the state that another has saved, so the upgrade or the rollback fails. No trial saves the real state of a `FlinkKafkaConsumer`, or of a `KafkaSource` of Flink 1.16 or older.",
      "Change the connector only between releases that both read through a `KafkaSource` of connector 1.17 or later. Or try the upgrade and the rollback from a savepoint on a cluster, and assume this."),
  NO_NULL_VALUES(
      "no input record has a null value",
      "A record's value may be null, as a tombstone's is.",
      "Treat a null value as a record that cannot be read."),
  WHOLE_MILLISECONDS(
      "no time in an input has digits below a millisecond",
      "A `timestamp-micros`, a `timestamp-nanos` or Protobuf's `Timestamp` may have digits below a millisecond, and a copy that goes through milliseconds loses them.",
      "Keep such a time as an `Instant` or in its own unit, in state too."),
  SOLE_JOB_ON_BROKER(
      "no other job on the broker has this job's transactional id prefix",
      "Two jobs with one transactional id prefix abort each other's transactions.",
      "Call `setTransactionalIdPrefix` with a name that only this sink has. Stop a running job with a savepoint before you change it."),

  MAX_TRANSACTION_TIMEOUT(
      Assumption.DURATION,
      "the brokers' `transaction.max.timeout.ms` is this",
      "A broker refuses a producer whose `transaction.timeout.ms` is above its `transaction.max.timeout.ms`. That is 15 minutes by default, and a sink's own default is an hour.",
      "Set `transaction.timeout.ms` to 900000 on the sink."),
  MAX_MESSAGE_BYTES(
      Assumption.BYTES,
      "the output topics' `max.message.bytes` is this",
      "A broker refuses a batch above its `message.max.bytes`, which is 1 MiB by default, whatever the producer's own limits are.",
      "Keep each record below 1 MiB."),
  UNCOMPACTED_OUTPUTS(
      "no upsert's topic is compacted, or read by its record keys",
      "Compaction, and a reader of a topic as a table, keep only the last record of each record key.",
      "Make an upsert's record key from all that identifies its row, and from nothing else."),
  SINGLE_PARTITION_OUTPUTS(
      "every output topic has one partition",
      "A topic is ordered only within each partition, so an update in another may be read before the row that it replaces.",
      "Give each record a key, and leave the choice of partition to Kafka."),
  FENCED_STORE(
      "the store refuses the calls of a task that has been replaced",
      "A dead task's call may reach the store after those of its successor.",
      "Make each write conditional on what the store holds. An idempotent write is enough only if no later one replaces it."),
  SOURCE_REWINDS(
      "input",
      "the real source starts where it should, and after a restart reads on from exactly where its checkpoint was, or from the same start if there is none",
      "The source is replaced by a stand-in that can always go back, so no trial shows whether the real one loses or repeats a record. One that starts from the latest record loses some if it restarts before its first checkpoint.",
      "Read through a source that is run as it is, such as `KafkaSource`."),
  MIRRORED_TOPICS(
      "input",
      "its topic gets all that the job upstream writes to a topic of another name",
      "A trial feeds one job's output to the next, but in production a job that reads another topic gets none of it.",
      "Give both jobs the same topic. If `pipeline.bindings` names a source or a sink, name its topic there instead."),
  SINK_GUARANTEE(
      "output",
      "the real sink keeps the guarantee that the contract gives it",
      "The sink is replaced by a stand-in, so no trial shows whether the real one loses or repeats a write.",
      "Write through a sink that is run as it is, such as `KafkaSink`, or give a JDBC sink its table in `pipeline.tables`."),

  NO_TOO_LATE_AFTER_RESTORE(
      "no event beyond the allowed lateness comes just after a restore",
      "Flink does not restore watermarks, so an event that is too late can reopen a purged window just after a restore.",
      "Each window needs a `WatermarkGuard` whose timeline has a name, as docs/guard.md shows. In SQL, write `FROM TABLE(TUMBLE(...))`, and join by columns that have no `WATERMARK`. In place of `windowAll`, key the stream by a constant."),
  FIXED_PARALLELISM(
      "operator",
      "its parallelism is never changed",
      "An operator's parallelism may be changed, which deals out its state and its partitions anew. No trial does that to a source, a lookup or a partitioner's target that sets its own.",
      "Leave it at the job's parallelism."),
  RESUBMITTED_AFTER_FAILURE(
      "a job whose restart strategy gives up is submitted again from its last checkpoint",
      "A job whose restart strategy gives up stays down, and its results never come.",
      "Leave `restart-strategy.type` unset, or use `exponential-delay` with no limit on attempts."),
  FAITHFUL_STUBS(
      "each stubbed asyncInvoke answers as its stub does, and fails the lookup on any error",
      "A stub replaces all of `asyncInvoke`, so no trial shows whether the real one drops a record when its call fails.",
      "Give the function a client that the gate can replace, and name `itself` in `pipeline.stubs`."),
  RELIABLE_LOOKUPS(
      "no lookup fails or times out",
      "A lookup may be slow, fail or time out.",
      "Have it, and its `timeout()`, retry or fail the job. It must not drop the record."),
  FIXED_TABLES(
      "table",
      "its rows do not change while the job runs, or no result needs the change",
      "The rows of a table that the job looks up may change, and a task that keeps what it has read goes on with the old ones.",
      "Let the cache expire, or read the table again from time to time. A trial must last long enough for that."),

  HEAP_STATE_BACKEND(
      "state is kept on the heap, where a value is not copied",
      "RocksDB and ForSt copy each value, so a change to an object that was read from state is lost.",
      "Call `update` or `put` after each change, or, if the job is deployed with the heap backend, name that as `state.backend.type` in `pipeline.configuration`."),
  HARMLESS_EXPIRY(
      "state, operator or stage",
      "no result is wrong once its bounds have passed, or a timer or a time to live of at least the length that is named, as in `seen after 24h` (a name alone trusts a day, and no other length)",
      "In production a time to live runs out and a timer fires, however long that takes. A trial may be over before.",
      "Remove the time to live, or test with one so short that keys come back after it. A longer `workload.span` with more keys does that too."),
  UNNEEDED_STATE(
      "operator or state",
      "this commit needs nothing that the deployed release has kept in it",
      "An upgrade leaves state behind if its name or its operator's uid has changed. Where the contract has changed too, no row can show whether it was needed.",
      "Keep the state's name, and its operator's uid."),
  COMPATIBLE_STATE(
      "this commit reads the deployed release's state as that release has meant it",
      "Where the deployed release does not keep this commit's contract, no row can show whether its state is misread, as it is if a sum has changed its unit.",
      "Deploy the change of state apart from the change of contract, or compare what the two releases keep in state, and assume this for that one commit."),
  SAVEPOINT_UPGRADES(
      "a new version of the job always starts from a savepoint, and never from an unaligned checkpoint",
      "An unaligned checkpoint holds records in flight, and an upgrade from the last checkpoint gives them to the new version as the old one wrote them.",
      "Keep the job's tasks, and what they send each other. Or stop the job with a savepoint for each upgrade, and assume this."),
  SUFFICIENT_RECORDS(
      "the recorded or chained records reach every threshold, condition and duration that the job could get wrong",
      "Recorded or chained records may miss a threshold. Generated ones reach it, but a job that cannot run on those is not tested there.",
      "Describe the input's `fields` as the topic has them, with a pattern or a list for each text that the job parses."),
  UTC_TIME_ZONE(
      "every machine's default time zone is UTC",
      "A machine's default time zone may be any.",
      "Name the zone wherever the code needs one, and set `TZ=UTC` where the job is deployed and in `pipeline.environment`. A library may use the machine's zone whatever the code names, as Flink's JDBC connector does."),
  ENGLISH_LOCALE(
      "every machine's default locale is English",
      "A machine's default locale may change how numbers are written and how letters change case.",
      "Pass `Locale.ROOT` wherever text is formatted, parsed or changes case."),

  UTF8_CHARSET(
      "every machine's default charset is UTF-8",
      "Up to Java 17, a machine with no locale has ASCII as its default charset, which turns other letters into question marks.",
      "Pass `StandardCharsets.UTF_8` wherever text meets bytes, or set `LANG` where the job is deployed, and the same in `pipeline.environment`."),
  HARMLESS_STATICS(
      "field",
      "the results are the same whether tasks share the field, race on it, or have one each",
      "Tasks in one task manager race on a static field, and those in another have their own. A trial has one thread and one of each field.",
      "Make it final and immutable, as with `List.of`. Or keep it in an instance field of the function, and set it in `open`."),
  UNCONFIRMED_DRAFT(
      "what the job does is what it should do, wherever the spec is still marked CONFIRM",
      "`init` copies windows and watermarks from the job, and a job that is wrong there passes its own copy.",
      "Hold each line that is marked `# CONFIRM` against your requirements, and then run `tidemark confirm`."),
  SCRIPT_TABLES(
      "the script's tables and settings are as production has them",
      "With no `contract.ddl`, records are written and read by the script's own tables, so a script with a wrong topic, format or type passes.",
      "Put production's `CREATE TABLE` and `SET` statements into a file, and name it under `contract.ddl`. `init` writes such a file."),
  HARMLESS_PARALLEL_STREAMS(
      "method",
      "the results are the same whether its stream runs on one thread or many",
      "A parallel stream splits its work between threads, which race on whatever its functions change. A trial runs it in order on one.",
      "Use a sequential stream: Flink's tasks already use the cores."),
  HARMLESS_POOLS(
      "method",
      "the work that it hands to an executor does not race with the task, or with other such work",
      "An executor's threads race with the task on whatever both use. A trial runs their work later, but each piece of it whole.",
      "Do the work in the function itself, or in a timer. Or use an executor with one thread, and share only volatile fields and concurrent collections with it."),
  HARMLESS_WEAK_REFERENCES(
      "method",
      "the results are the same whenever the collector takes what it holds weakly or softly",
      "The garbage collector may at any time take an object that is only held weakly or softly, as by a `WeakHashMap`. In a trial it never does.",
      "Hold all that a result depends on in state or in a plain collection."),
  SAME_PLAN(
      "the release of Flink that the job is deployed on plans its SQL as the host does",
      "Each minor release of Flink may give the same SQL another plan, with other state and other rows.",
      "Deploy on a release whose planner Tidemark has: 1.20, or 2.1 to 2.4. Or give your release's own jars as `pipeline.flink-jars`."),
  HARMLESS_FLINK_BUGS(
      "bug",
      "the job never meets this bug of Flink's",
      "The release of Flink that the job is deployed on has a bug that the job can meet, and the release that runs trials has mended it.",
      "Deploy on a release that has the fix, as docs/flink-releases.md lists them, and name it in `pipeline.flink-version`. Or give your release's own jars as `pipeline.flink-jars`, so that trials run on them."),
  UNREACHED_BOUNDARIES(
      "comparison or rounding",
      "no input in production makes its sides equal, or gives it a tie",
      "A job with `>=` for `>`, or with another rounding mode, is wrong only at a few values.",
      "Give the fields ranges, and the trial enough events, to reach those values."),
  SETTINGS(
      "setting",
      "the setting changes no result",
      "A Flink or Kafka setting that can bear on results is not simulated.",
      "Leave the setting at its default.");

  // The subjects of a limit. They are constants, so the table above may use them.
  static final String DURATION = "duration";
  static final String BYTES = "bytes";

  private final @Nullable String subject;
  private final String trusted;
  private final String hazard;
  private final String cure;

  Assumption(String trusted, String hazard, String cure) {
    this(null, trusted, hazard, cure);
  }

  Assumption(@Nullable String subject, String trusted, String hazard, String cure) {
    this.subject = subject;
    this.trusted = trusted;
    this.hazard = hazard;
    this.cure = cure;
  }

  /** What the spec lists under this key, such as {@code output}; null if it only says true. */
  public @Nullable String subject() {
    return subject;
  }

  /** Whether the spec gives one value, which trials then enforce. */
  public boolean isLimit() {
    return DURATION.equals(subject) || BYTES.equals(subject);
  }

  /** A limit in milliseconds or bytes, as a spec has it. */
  public String spell(long limit) {
    return DURATION.equals(subject) ? Quantities.spellDuration(limit) : Long.toString(limit);
  }

  /** The inverse of {@link #spell}. */
  public long parse(String limit) {
    return DURATION.equals(subject) ? Quantities.durationMillis(limit) : Quantities.integer(limit);
  }

  /** What is taken on trust, as a clause. */
  public String trusted() {
    return trusted;
  }

  /** What production may do, in sentences. */
  public String hazard() {
    return hazard;
  }

  /** How a job is made safe against the hazard, in sentences. */
  public String cure() {
    return cure;
  }

  /** Its key in the {@code assume} section. */
  @Override
  public String toString() {
    return Names.of(this);
  }
}
