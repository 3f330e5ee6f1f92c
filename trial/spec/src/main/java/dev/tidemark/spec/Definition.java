package dev.tidemark.spec;

import static dev.tidemark.spec.yaml.Scalars.CLASS;
import static dev.tidemark.spec.yaml.Scalars.DURATION;
import static dev.tidemark.spec.yaml.Scalars.FLAG;
import static dev.tidemark.spec.yaml.Scalars.POSITIVE_DURATION;
import static dev.tidemark.spec.yaml.Scalars.SHARE;
import static dev.tidemark.spec.yaml.Scalars.TEXT;
import static dev.tidemark.spec.yaml.Scalars.choice;
import static dev.tidemark.spec.yaml.Scalars.integer;
import static dev.tidemark.spec.yaml.Scalars.number;
import static dev.tidemark.spec.yaml.Setting.defaulted;
import static dev.tidemark.spec.yaml.Setting.optional;
import static dev.tidemark.spec.yaml.Setting.required;
import static dev.tidemark.spec.yaml.Setting.section;
import static dev.tidemark.spec.yaml.Setting.shortSection;

import dev.tidemark.spec.faults.FaultKind;
import dev.tidemark.spec.faults.FaultSpec;
import dev.tidemark.spec.faults.Point;
import dev.tidemark.spec.faults.Role;
import dev.tidemark.spec.yaml.Scalars;
import dev.tidemark.spec.yaml.Setting;
import dev.tidemark.spec.yaml.Shape;
import dev.tidemark.spec.yaml.Shape.ListOf;
import dev.tidemark.spec.yaml.Shape.MapOf;
import dev.tidemark.spec.yaml.Shape.Section;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The one definition of a spec's keys, with {@link ContractDefinition}. The reader's checks and
 * defaults, the JSON Schema and the reference page all come from here.
 */
final class Definition {
  private static final Shape TEXTS = new MapOf(TEXT);
  private static final Shape PARALLELISM = integer(1, 128);
  private static final Shape SKEW = Scalars.of("skew", WorkloadReader::skew);
  private static final Shape NAME =
      Scalars.matching(
          "name",
          "[A-Za-z0-9][A-Za-z0-9._-]{0,99}",
          "a name of up to 100 letters, digits, dots, dashes and underscores");

  private static final Section PREVIOUS =
      shortSection(
          optional("jars", new ListOf(TEXT), "Its whole class path. Only a script needs none."),
          optional("sql", TEXT, "Its script, if that is another."),
          optional("entry-point", CLASS, "Its main class, if that is another."),
          optional("options", TEXTS, "Options that it adds to the pipeline's, or changes."),
          optional("arguments", new ListOf(TEXT), "Its arguments, in the place of the pipeline's."),
          optional("parallelism", PARALLELISM, "Its parallelism, if that is another."),
          optional("flink-version", TEXT, "The Flink that it is deployed on, if that is another."),
          optional("configuration", TEXTS, "Flink's settings that it adds, or changes."),
          optional("environment", TEXTS, "Its variables, in the place of the pipeline's."),
          optional("files", TEXTS, "Its files, in the place of the pipeline's."));

  private static final Section PIPELINE =
      section(
          required("name", NAME, "Names the pipeline in runs and their history."),
          optional(
              "jars",
              new ListOf(TEXT),
              "The class path, in order. The last part of a path may be a glob, as in `lib/*.jar`. Needed to run."),
          optional(
              "sql",
              TEXT,
              "A [file of Flink SQL](flink-sql.md) that is the job. It implies `name`, `engine`, `entry-point` and what its tables say of the `contract`, and `jars` holds only its functions and further connectors."),
          required("entry-point", CLASS, "The `Pipeline` class, or a Flink job's main class."),
          defaulted(
              "engine",
              choice(PipelineSpec.Engine.class),
              "tidemark",
              "What the pipeline is written on."),
          optional(
              "options",
              TEXTS,
              "The pipeline's options. A Flink job gets each as `--name value`, after its arguments."),
          optional("arguments", new ListOf(TEXT), "The arguments of a Flink job's `main`."),
          defaulted("parallelism", PARALLELISM, "4", "Tasks per stage, up to 128."),
          optional(
              "stages", new MapOf(PARALLELISM), "The parallelism of stages that differ, by name."),
          optional(
              "consumers",
              new MapOf(TEXTS),
              "The versions of the pipeline, oldest first, each with the options that it adds. On the API they run side by side, and on Flink one at a time."),
          optional(
              "previous",
              PREVIOUS,
              "The release of a Flink job that production runs now. Trials [upgrade](upgrades.md) from it, and roll back to it."),
          optional(
              "flink-version",
              TEXT,
              "The release that the job is deployed on, with its patch. It chooses [the Flink that runs trials](flink-releases.md). By default the jar decides."),
          optional(
              "flink-jars",
              new ListOf(TEXT),
              "[That release's own jars](flink-releases.md#your-own-flink), which then run the trials. A path may end in a glob."),
          optional("configuration", TEXTS, "Flink's settings, with their dotted names."),
          optional(
              "environment",
              TEXTS,
              "All the environment variables that the job sees. Specs and jars are kept as long as their verdicts, and copied to every worker: put no secret here."),
          optional(
              "files",
              TEXTS,
              "Files that the job may read: the name that it opens, and the local file. They are stored and copied like the environment; 4 MiB in all."),
          optional(
              "bindings",
              TEXTS,
              "The input or output that a Flink source or sink stands for, by its name, uid or class. A source that makes its own records runs as `itself`."),
          optional(
              "lookups",
              TEXTS,
              "The CSV file with the rows of each table that a script [looks up](flink-sql.md#lookups). By default it is `TABLE.csv`."),
          optional(
              "stubs",
              TEXTS,
              "The `AsyncFunction` class that answers an asynchronous operator's lookups, or `itself`, by the operator's name, uid or class."),
          optional(
              "tables",
              TEXTS,
              "The `CREATE TABLE` statement of each output that a Flink sink writes over JDBC, or with `USING iceberg` to Iceberg. That sink then runs as it is. Under any other name, the `CREATE TABLE` and `INSERT` of [a table that the job only reads](flink-jdbc.md#tables-that-the-job-reads)."),
          optional(
              "job",
              integer(1, 1_000),
              "Which job is tested, if `main` submits several: 1 for the first. Those before it are taken to end at once."),
          optional(
              "keep",
              new ListOf(TEXT),
              "The entries of the jars whose [build stamps](cli.md#rebuilds) the job reads, such as `git.properties`. Trials see them as they are, so a rebuild is another commit."),
          optional(
              "from-savepoint",
              FLAG,
              "Whether a Flink job is only ever started from a savepoint, so that its Kafka sources' starting offsets never apply."),
          optional(
              "bounded",
              new ListOf(TEXT),
              "The inputs of a Flink job that end in production too, as in a backfill. All their events lie before the source's stopping offsets."));

  private static final Section FEED =
      section(
          optional(
              "recorded",
              TEXT,
              "A file of [real records](logs.md#recorded-inputs) to play, in place of generated ones: JSON lines, plain or from `kcat -J`, or an Avro container."),
          optional(
              "partitions",
              integer(1, 256),
              "Up to 256. By default 4 for the window's input, and 1 for another."),
          optional(
              "share",
              SHARE,
              "Its part of all events. By default the window's input has what the others leave, and they have 2.5% each."),
          optional(
              "by-key",
              FLAG,
              "Whether all of a key's events are in one partition, and so keep their order. By default only with `compare`."),
          optional(
              "preloaded",
              FLAG,
              "Whether the job gets all of this input, such as rules to broadcast, before any event of the others."),
          optional(
              "weights",
              new ListOf(number(1_000_000)),
              "Each partition's relative traffic; 0 leaves one empty."),
          optional(
              "skew",
              SKEW,
              "By default the workload's for the window's input, and `uniform` for another."),
          optional(
              "late",
              SHARE,
              "By default the workload's for the window's input and the partners of an as-of or interval stage, and 0 for another."),
          optional(
              "too-late",
              SHARE,
              "By default the workload's for the window's input, and 0 for another."),
          optional(
              "corrupt",
              SHARE,
              "Records that nobody can read, a third of them with a null value. By default 0.02% and at least about 4, if the input says where they go; otherwise none."),
          optional(
              "resent",
              SHARE,
              "Records that repeat an earlier one of their partition. By default 2% with `deduplicate-by`, and otherwise none."),
          optional(
              "resent-within",
              DURATION,
              "How long after its original such a record may reach the log. By default 1 minute. With `0s` it is the next record, and so is never late."),
          optional(
              "versions", new MapOf(SHARE), "A fixed share for each producer version, by name."));

  private static final Section EDGES =
      shortSection(
          Stream.concat(
                  Stream.of(
                      optional(
                          "all",
                          SHARE,
                          "Replaces the default of every edge below; `edges: never` turns them all off.")),
                  Arrays.stream(Edge.values())
                      .map(
                          edge ->
                              defaulted(
                                  edge.toString(), SHARE, edge.defaultPercent() + "%", edge.doc())))
              .toArray(Setting[]::new));

  private static final Section WORKLOAD =
      section(
          defaulted(
              "events",
              integer(0, 500_000_000),
              "200_000",
              "Events in one trial, over all inputs; up to 500 million."),
          defaulted(
              "keys",
              integer(1, 4_000_000),
              "1_000",
              "Distinct keys, up to 4 million, and no more than the key's field has values."),
          optional(
              "span",
              POSITIVE_DURATION,
              "The event time that a trial covers. By default 120 windows."),
          defaulted(
              "skew",
              SKEW,
              "zipf 1.0",
              "`uniform`, `zipf EXPONENT`, or `hot SHARE` for one hot key among uniform ones."),
          defaulted(
              "late",
              SHARE,
              "2%",
              "Events that are delayed beyond the disorder bound, but within the allowed lateness."),
          optional(
              "too-late",
              SHARE,
              "Events that are delayed beyond the allowed lateness. By default a tenth of `late`. If both are 0, no edge makes an event late either."),
          defaulted(
              "delays",
              choice(WorkloadSpec.Delays.class),
              "uniform",
              "How the delays of late events are spread over their range."),
          optional("inputs", new MapOf(FEED), "The traffic of each input, by name."),
          optional("edges", EDGES, "The share of trials that have each edge case."),
          optional("generator", CLASS, "An `EventGenerator` that adjusts each generated event."),
          optional(
              "only",
              new ListOf(integer(0, (1L << 40) - 1)),
              "Keeps only the events with these ids, renumbered, with their append times. For one seed; at most a million."));

  private static final Section FAULT =
      shortSection(
          required("kind", choice(FaultKind.class), "What goes wrong."),
          defaulted("point", choice(Point.class), "any-time", "Where in the protocol it strikes."),
          defaulted("role", choice(Role.class), "sink", "Which stage it strikes."),
          defaulted(
              "subtask",
              integer(0, Integer.MAX_VALUE),
              "0",
              "Which task, modulo the stage's parallelism."),
          defaulted(
              "checkpoint",
              integer(0, Integer.MAX_VALUE),
              "0",
              "Not before this many checkpoints have begun."),
          defaulted("at", DURATION, "0", "Not before this much simulated time."),
          defaulted(
              "salt",
              integer(Long.MIN_VALUE, Long.MAX_VALUE),
              "0",
              "Decides the details, such as a pause's length. If 0, the seed does."));

  private static final Section FAULTS =
      section(
          defaulted(
              "search",
              choice(FaultSpec.Search.class),
              "targeted",
              "How a seed's faults are placed."),
          defaulted(
              "checkpoints", integer(1, 10_000), "20", "About how many checkpoints a trial takes."),
          defaulted("crashes", number(100), "2", "The mean number of faults that restart the job."),
          defaulted("lesser", number(1_000), "4", "The mean number of faults that do not."),
          optional(
              "include",
              new ListOf(choice(FaultKind.class)),
              "Opt-in kinds to add to the mix: `transaction-expires` and `rewind`."),
          optional("exclude", new ListOf(choice(FaultKind.class)), "Kinds to leave out."),
          optional(
              "pinned",
              new ListOf(FAULT),
              "Faults that every trial gets, beside those of the search."));

  private static final Section RUN =
      section(
          defaulted(
              "trials",
              integer(1, 10_000_000),
              "" + RunSpec.DEFAULT.trials(),
              "Seeds to run, unless `--trials` says otherwise."),
          defaulted(
              "recheck",
              SHARE,
              "" + RunSpec.DEFAULT.recheck(),
              "The share of passes that run again in another process."),
          optional(
              "sizes",
              new MapOf(TEXTS),
              "For each [size](cli.md#sizes), what `--size NAME` sets, as in `pr: {workload.events: 20000}`."));

  static final Section SPEC =
      section(
          defaulted(
              "version",
              integer(Spec.VERSION, Spec.VERSION),
              "" + Spec.VERSION,
              "The version of this format."),
          required("pipeline", PIPELINE, "The code under test."),
          optional("workload", WORKLOAD, "What the generated input looks like."),
          required("contract", ContractDefinition.CONTRACT, "What is right."),
          optional("faults", FAULTS, "What goes wrong in a trial."),
          optional(
              "assume",
              AssumeReader.SECTION,
              "What is taken on trust. Each line takes a hazard out of the world, and is shown next to every pass."),
          optional("run", RUN, "Defaults and sizes of a run."));

  private Definition() {}
}
