package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A script passes when its own INSERT is the query, so the query means what Flink's planner means.
 * {@code -Dscripts=300} draws more scripts.
 */
@SuppressWarnings("NullAway.Init")
class OwnQueryIT {
  private static final String SCRIPT =
      """
      SET 'table.local-time-zone' = 'UTC';
      SET 'execution.checkpointing.interval' = '30 s';
      SET 'table.exec.source.idle-timeout' = '2 min';
      CREATE TABLE t (k STRING, %s)
      WITH ('connector' = 'kafka', 'topic' = 'md.t', 'properties.bootstrap.servers' = 'kafka:9092',
        'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json');
      CREATE TABLE r (%s)
      WITH ('connector' = 'kafka', 'topic' = 'r', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'json',
        'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'r', 'properties.transaction.timeout.ms' = '900000');
      INSERT INTO r %s;
      """;
  private static final String SPEC =
      """
      pipeline: {sql: job.sql, flink-version: '%s'}
      workload: {events: 600, keys: 5, span: 3m}
      assume: {no-too-late-after-restore: true}
      contract:
        ddl: right.sql
        outputs:
          r:
            query: |
              %s
      """;
  private static final String TIMED = ", WATERMARK FOR ts AS ts - INTERVAL '5' SECOND";
  private static final String DECIMALS = "38, 18|18, 2|18, 4|10, 2|28, 6|38, 10|12, 0|20, 8";

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("scripts", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void drawnArithmeticOnDrawnTypesHasFlinksDigits(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    String columns =
        "a DECIMAL(%s), b DECIMAL(%s), q %s, f FLOAT, g FLOAT, d TIMESTAMP(%s)"
            .formatted(
                any(DECIMALS, random),
                any(DECIMALS, random),
                any("INT|BIGINT|SMALLINT", random),
                any("0|3|6|9", random));
    List<String> values =
        new ArrayList<>(
            List.of("d", "d + INTERVAL '1' HOUR", "CAST(a / (b + 1) * q AS DECIMAL(18, 2))"));
    for (int each = 0; each < 6; each++) {
      values.add(
          term(
              "a|b|ROUND(a, 1)|COALESCE(NULLIF(b, 7), 0)", "a|b|q|100|1.25", 1 + each % 3, random));
      values.add(term("f|g", "f|g|q|3", 1 + each % 2, random));
    }
    String script =
        SCRIPT.formatted(
            columns,
            IntStream.range(0, values.size())
                .mapToObj(at -> "c" + at + " STRING")
                .collect(Collectors.joining(", ")),
            values.stream()
                .map(value -> "CAST(" + value + " AS STRING)")
                .collect(Collectors.joining(", ", "SELECT ", " FROM t")));
    String release = List.of("1.20", "2.1", "2.2", "2.3").get(seed % 4);

    assertThat(verdicts(script, script, release)).allSatisfy(each -> requirePass(each, script));
  }

  /** No column is negative, so no divisor is 0. */
  private static String term(String first, String others, int steps, SplittableRandom random) {
    return steps == 0
        ? any(first, random)
        : any("(%s + %s)|(%s - %s)|(%s * %s)|(%s / (%s + 1))", random)
            .formatted(term(first, others, steps - 1, random), any(others, random));
  }

  private static String any(String choices, SplittableRandom random) {
    String[] all = choices.split("\\|", -1);
    return all[random.nextInt(all.length)];
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ms BIGINT, ts AS TO_TIMESTAMP(FROM_UNIXTIME(ms / 1000)) | ts TIMESTAMP(3) | ts
          ms BIGINT, ts AS TO_TIMESTAMP(FROM_UNIXTIME(ms / 1000 + 60)) | ts TIMESTAMP(3) | ts
          ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms + 500, 3) | ts TIMESTAMP_LTZ(3) | ts
          ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3) | s STRING, n BIGINT, ms BIGINT | CAST(ms AS STRING), ms / 1000, ms
          ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), n INT | k STRING, ms BIGINT, ts TIMESTAMP_LTZ(3), n INT | *
          utc TIMESTAMP(3), ts AS utc + INTERVAL '8' HOUR | ts TIMESTAMP(3) | ts
          sent STRING, ts AS TO_TIMESTAMP(sent, 'yyyy-MM-dd''T''HH:mm:ss.SSS''Z''') | sent STRING, ts TIMESTAMP(3) | sent, ts
          ts TIMESTAMP(3), n INT | k STRING, ts TIMESTAMP(3), n INT | *
          ts TIMESTAMP(0), f FLOAT | s STRING, f FLOAT, d DOUBLE | CAST(ts AS STRING), f * 3, f
          n INT | k STRING, n INT | *
          n INT | s STRING | CONCAT_WS('/', k, CASE WHEN n > 500 THEN 'LARGE' END)
          d DATE, e TIMESTAMP_LTZ(3) | ds ARRAY<DATE>, es MAP<STRING, TIMESTAMP_LTZ(3)> | ARRAY[d, d], MAP['e', e]
          """)
  void columnsMeanWhatTheDdlSays(String source, String sink, String values) throws IOException {
    String script = scriptOf(source, sink, values);
    assertThat(verdicts(script, script, "2.3")).allSatisfy(each -> requirePass(each, script));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.20", "2.1", "2.2", "2.3", "2.4"})
  void timesOfDayAndBackslashesMeanWhatTheScriptsReleaseMeans(String release) throws IOException {
    String script =
        scriptOf(
            "d TIMESTAMP(3)",
            "a TIME(3), b TIME, c TIME(3), s STRING, m BIGINT, n BIGINT, e BOOLEAN, f BOOLEAN",
            "CAST(d AS TIME(3)), CAST(d AS TIME(3)), CAST(d AS TIME), CAST(CAST(d AS TIME(3)) AS STRING),"
                + " EXTRACT(MILLISECOND FROM CAST(d AS TIME)), EXTRACT(MILLISECOND FROM CAST(d AS TIME(1))),"
                + " k || '_' LIKE '%\\_', k || '%' NOT LIKE '%\\%'");
    assertThat(verdicts(script, script, release)).allSatisfy(each -> requirePass(each, script));
  }

  /** Flink computes some in its runtime and some in generated code, by the operand's type. */
  @ParameterizedTest
  @ValueSource(strings = {"1.20", "2.3"})
  void logarithmsAndTheirKinHaveTheSameLastBit(String release) throws IOException {
    List<String> values =
        Stream.of("x", "d", "n")
            .flatMap(
                column ->
                    Stream.of(
                            "LN(# + 1)",
                            "LOG10(# + 1)",
                            "LOG2(# + 1)",
                            "SIN(#)",
                            "COS(#)",
                            "TAN(#)",
                            "EXP(# / 1000)",
                            "POWER(#, 0.37)",
                            "POWER(#, 0.37E0)")
                        .map(form -> form.replace("#", column)))
            .toList();
    String script =
        scriptOf(
            "x DOUBLE, d DECIMAL(10, 2), n INT",
            IntStream.range(0, values.size())
                .mapToObj(at -> "c" + at + " DOUBLE")
                .collect(Collectors.joining(", ")),
            String.join(", ", values));
    assertThat(verdicts(script, script, release)).allSatisfy(each -> requirePass(each, script));
  }

  @Test
  void anEmptyTextInCsvFilesIsNoDifference() throws IOException {
    String script =
        scriptOf("note STRING", "k STRING, note STRING", "k, COALESCE(note, '')")
            .replaceFirst(
                "'kafka', 'topic' = 'r'[^)]*",
                "'filesystem', 'path' = 's3://lake/r', 'format' = 'csv'");
    assertThat(verdicts(script, script, "2.3")).allSatisfy(each -> requirePass(each, script));
  }

  @Test
  void aScriptThatLosesTheShiftOfItsTimeFails() throws IOException {
    String right =
        scriptOf("utc TIMESTAMP(3), ts AS utc + INTERVAL '8' HOUR", "ts TIMESTAMP(3)", "ts");
    assertThat(verdicts(right.replace(" + INTERVAL '8' HOUR", ""), right, "2.3"))
        .map(Verdict::outcome)
        .containsOnly(Outcome.FAIL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COUNT(*) OVER (PARTITION BY MOD(n, 2) ORDER BY ts ROWS UNBOUNDED PRECEDING)",
        "SUM(n) OVER (PARTITION BY MOD(n, 2) ORDER BY ts ROWS 2 PRECEDING)",
        "LAG(n) OVER (PARTITION BY MOD(n, 2) ORDER BY ts)"
      })
  void anOpenTieExcusesOnlyItsOwnRows(String total) throws IOException {
    String right =
        scriptOf("n BIGINT, ts TIMESTAMP(0)", "k STRING, n BIGINT, total BIGINT", "k, n, " + total);
    assertThat(verdicts(right, right, "2.3")).map(Verdict::outcome).doesNotContain(Outcome.FAIL);
    assertThat(verdicts(right.replace(total, "1 + " + total), right, "2.3"))
        .map(Verdict::outcome)
        .containsOnly(Outcome.FAIL);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | STRING | DATE_FORMAT(paid, 'yyyy-MM-dd')
          false | STRING | CAST(paid AS STRING)
          false | STRING | FROM_UNIXTIME(n)
          false | BIGINT | HOUR(TIMESTAMPADD(MINUTE, 5, paid))
          false | BIGINT | HOUR(TO_TIMESTAMP_LTZ(n, 0))
          false | BOOLEAN | paid > booked
          false | TIMESTAMP(3) | paid
          false | TIMESTAMP_LTZ(3) | booked
          true  | TIMESTAMP_LTZ(3) | CASE WHEN HOUR(booked) >= 0 THEN paid + INTERVAL '1' MINUTE END
          true  | INT | TIMESTAMPDIFF(SECOND, paid, sent)
          true  | BOOLEAN | paid BETWEEN sent AND sent + INTERVAL '8' HOUR
          """)
  void inALocalZoneOnlyWhatDependsOnItIsRefused(boolean passes, String type, String value)
      throws IOException {
    String script =
        scriptOf(
                "n BIGINT, paid TIMESTAMP_LTZ(3), sent TIMESTAMP_LTZ(3), booked TIMESTAMP(3)",
                "k STRING, v " + type,
                "k, " + value)
            .replace("'UTC'", "'Asia/Shanghai'");
    if (passes) {
      assertThat(verdicts(script, script, "2.3")).allSatisfy(each -> requirePass(each, script));
    } else {
      assertThatThrownBy(() -> verdicts(script, script, "2.3"))
          .hasMessageContainingAll("Asia/Shanghai", "TIMESTAMPADD(MINUTE, 480");
    }
  }

  @Test
  void aRowIsRefusedWithItsCure() {
    String script = scriptOf("n INT", "amount ROW<k STRING, n INT>", "ROW(k, n)");
    assertThatThrownBy(() -> verdicts(script, script, "2.3")).hasMessageContaining("`amount.x`");
  }

  private static String scriptOf(String source, String sink, String values) {
    return SCRIPT.formatted(
        source + (source.contains("ts ") ? TIMED : ""), sink, "SELECT " + values + " FROM t");
  }

  private static void requirePass(Verdict verdict, String script) {
    assertThat(verdict.outcome()).as("%s%s", script, verdict).isEqualTo(Outcome.PASS);
  }

  private List<Verdict> verdicts(String script, String right, String release) throws IOException {
    Files.writeString(folder.resolve("job.sql"), script);
    Files.writeString(folder.resolve("right.sql"), right);
    String spec = SPEC.formatted(release, right.substring(right.indexOf("INSERT")));
    LoadedSpec loaded =
        SpecFile.load(Files.writeString(folder.resolve("tidemark.yaml"), spec), List.of());
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      return Examples.verdicts(harness, 2).toList();
    }
  }
}
