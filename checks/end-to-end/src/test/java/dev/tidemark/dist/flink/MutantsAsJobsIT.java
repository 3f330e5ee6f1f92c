package dev.tidemark.dist.flink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.query.Query;
import dev.tidemark.query.QueryMutants;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.MutantCount;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.mutants.Mutants;
import dev.tidemark.workload.mutants.RuleMutants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A result's count of mutants is true: a job that has a mutant's mistake fails exactly if the right
 * job's trial counted it. {@code -Dcontracts=100 -Dfirst=0} tries more contracts.
 */
@SuppressWarnings("NullAway.Init")
class MutantsAsJobsIT {
  private static final String SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      SET 'table.exec.source.idle-timeout' = '2 min';
      SET 'table.local-time-zone' = 'UTC';
      CREATE TABLE orders (k STRING, qty BIGINT, v BIGINT, price DECIMAL(10, 2), fee BIGINT, side STRING,
        ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
      WITH ('connector' = 'kafka', 'topic' = 'orders', 'properties.bootstrap.servers' = 'kafka:9092',
        'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json');
      CREATE TABLE totals (k STRING, since TIMESTAMP(3), n DECIMAL(30, 4))
      WITH ('connector' = 'kafka', 'topic' = 'totals', 'properties.bootstrap.servers' = 'kafka:9092',
        'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'totals',
        'properties.transaction.timeout.ms' = '900000', 'format' = 'json');
      """;
  private static final String SPEC =
      """
      pipeline: {sql: job.sql, flink-version: "2.2", parallelism: 2}
      workload: {events: 2_000, keys: 20, span: 20m, late: 0}
      faults: {search: none, checkpoints: 2}
      assume: {script-tables: true}
      contract:
        inputs:
          orders:
            key: k
            time: ts
            fields: {qty: long 1..500, price: decimal 0.01..400.00, fee: long 1..300 or null, side: [BUY, SELL]}
            watermarks: {disorder: 5s, idleness: 2m}
      """;
  private static final String BY_QUERY = "  outputs: {totals: {query: \"%s\"}}\n";
  private static final String BY_FORMULAS =
      """
            filter: "%s"
        window: {input: orders, tumbling: 1m, late: dropped}
        outputs: {totals: {fields: {k: key, since: "window.start as 'yyyy-MM-dd HH:mm:ss'", n: "%s"}}}
      """;

  @TempDir Path folder;

  static LongStream seeds() {
    long first = Long.getLong("first", 0);
    return LongStream.range(first, first + Long.getLong("contracts", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMutantFailsAsTheJob_exactlyIfItWasCounted(long seed) throws IOException {
    DrawnContract drawn = DrawnContract.of(seed);
    boolean byQuery = seed % 2 == 0;
    String contract =
        byQuery
            ? BY_QUERY.formatted(drawn.sql())
            : BY_FORMULAS.formatted(drawn.filter(), drawn.total());
    Verdict right = verdictOf(drawn.sql(), contract);
    assertThat(right.outcome()).as("%s: %s", drawn, right).isEqualTo(Outcome.PASS);
    MutantCount count = requireNonNull(MutantCount.in(right.coverage()));

    Spec spec = load(drawn.sql(), contract).spec();
    List<String> names;
    List<String> scripts;
    if (byQuery) {
      QueryMutants mutants =
          new QueryMutants(spec, Map.of("totals", new Query(spec.contract(), "totals")), () -> {});
      names = mutants.names();
      scripts = IntStream.range(0, names.size()).mapToObj(mutants::sqlOf).toList();
    } else {
      RuleMutants mutants =
          new RuleMutants(spec.contract(), getClass().getClassLoader(), RuleMutants.Taming.NONE);
      names = mutants.names();
      scripts =
          IntStream.range(0, names.size())
              .mapToObj(each -> sqlOf(mutants.contractOf(each)))
              .toList();
    }
    List<String> passing = new ArrayList<>();
    for (int mutant = 0; mutant < count.total(); mutant++) {
      if (!isStopped(scripts.get(mutant), contract)) {
        passing.add(Mutants.numbered(names).get(mutant));
      }
    }
    System.out.printf("Contract %d, %s: %s; passing %s%n", seed, drawn, count, passing);

    assertThat(count.toldApart()).isPositive();
    assertThat(passing).as("%s", drawn).containsExactlyInAnyOrderElementsOf(count.survivors());
  }

  @Test
  void aFailureInASceneSaysSo_andIsRecordedWithItsDigests() throws Exception {
    DrawnContract drawn = new DrawnContract("abs(sum(v))", "qty > 0");
    LoadedSpec spec = load(drawn.sql().replace("ABS", ""), BY_QUERY.formatted(drawn.sql()));
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      Verdict failed = harness.run(5, new Progress());
      Path out = folder.resolve("out");

      assertThat(failed.outcome()).isEqualTo(Outcome.FAIL);
      assertThat(failed.seed()).isEqualTo(5);
      assertThat(failed.findings().get(0).message()).contains("scene", "orders.v", "describe");
      assertThat(harness.record(5, out, new Progress())).isEqualTo(failed);
      byte[] trace = Files.readAllBytes(out.resolve("trace.bin"));
      assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(trace)))
          .isEqualTo(failed.traceSha256());
      Spec ofTheScene = Scene.in(failed.coverage()).orElseThrow().appliedTo(spec.spec());
      assertThat(harness.withSpec(ofTheScene).run(5, new Progress()).outcome())
          .isEqualTo(Outcome.FAIL);
    }
  }

  @Test
  void aScriptThatMishandlesTheNullsOfItsQueryFails_andItsTwinPasses() throws IOException {
    String sql = "SELECT k, ts AS since, price AS n FROM orders WHERE ";
    String contract = BY_QUERY.formatted(sql + "(v > 500) IS NOT TRUE");
    LoadedSpec spec = load(sql + "v <= 500", contract);
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      Verdict failed = harness.run(5, new Progress());

      assertThat(failed.outcome()).isEqualTo(Outcome.FAIL);
      assertThat(failed.findings().get(0).message()).contains("nulls in orders.v");
      Spec ofTheScene = Scene.in(failed.coverage()).orElseThrow().appliedTo(spec.spec());
      assertThat(harness.withSpec(ofTheScene).run(5, new Progress()).outcome())
          .isEqualTo(Outcome.FAIL);
    }
    assertThat(verdictOf(sql + "CASE WHEN v > 500 THEN FALSE ELSE TRUE END", contract).outcome())
        .isEqualTo(Outcome.PASS);
  }

  @Test
  void soDoesOneWhoseQueryNeverTestsForThem() throws IOException {
    String sql = "SELECT k, ts AS since, CAST(CASE WHEN %s END AS BIGINT) AS n FROM orders";
    String right = sql.formatted("v > 500 THEN 0 ELSE 1");
    String contract = BY_QUERY.formatted(right);

    Verdict failed = verdictOf(sql.formatted("v <= 500 THEN 1 ELSE 0"), contract);

    assertThat(failed.outcome()).isEqualTo(Outcome.FAIL);
    assertThat(failed.findings().get(0).message()).contains("nulls in orders.v");
    assertThat(verdictOf(right, contract).outcome()).isEqualTo(Outcome.PASS);
  }

  private static String sqlOf(Contract contract) {
    return new DrawnContract(
            requireNonNull(requireNonNull(contract.outputs().get("totals")).fields().get("n")),
            requireNonNull(requireNonNull(contract.inputs().get("orders")).filter()))
        .sql();
  }

  /** Flink folds a filter that no row can pass, and such a job is refused for reading nothing. */
  private boolean isStopped(String query, String contract) throws IOException {
    try {
      return verdictOf(query, contract).outcome() == Outcome.FAIL;
    } catch (BadInputException refusal) {
      assertThat(refusal).hasMessageContaining("No source reads the contract's input");
      return true;
    }
  }

  private Verdict verdictOf(String query, String contract) throws IOException {
    LoadedSpec spec = load(query, contract);
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      return harness.run(1, new Progress());
    }
  }

  private LoadedSpec load(String query, String contract) throws IOException {
    Files.writeString(folder.resolve("job.sql"), SCRIPT + "INSERT INTO totals " + query + ";");
    return SpecFile.load(
        Files.writeString(folder.resolve("tidemark.yaml"), SPEC + contract), List.of());
  }
}
