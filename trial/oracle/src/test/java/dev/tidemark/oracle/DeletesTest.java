package dev.tidemark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upsert of each key's last value, whose row is deleted by a small one. Its job restarts. */
class DeletesTest {
  private static final long SMALL = 200;
  private static final String SPEC =
      """
      workload: {events: 200, keys: 4, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: string, x: long 1..1000}, watermarks: 5s}
        model: '%s'
        outputs:
          last: {guarantee: upsert, key: [k], record-key: k, order: any}
      """
          .formatted(Model.class.getName());

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void theModelsOwnDeletesPass_alsoWhenTheyAreRepeated(long seed) {
    assertThat(judge(seed, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void twoUpdatesThatAreWrittenAsADeleteAndAnInsertFail(long seed) {
    assertThat(judge(seed, true)).map(Finding::kind).containsExactly(FindingKind.LOST);
  }

  @ParameterizedTest
  @CsvSource({"0, PASS", "1, FAIL", "2, FAIL"})
  void aQueryThatOnlyAddsUpAllowsNoTombstone(int deletesBeforeRow, Outcome outcome)
      throws SQLException {
    String spec =
        SPEC.replaceAll("model: .*", "compare: fault-free")
            .replace("order: any", "query: 'SELECT k, SUM(x) AS x FROM `in` GROUP BY k'");
    Consumer<ScriptedJob> script =
        job -> {
          Map<Object, Long> sums = new HashMap<>();
          Map<Object, Integer> rows = new HashMap<>();
          job.forEach(
              0,
              event -> {
                Object key = Objects.requireNonNull(event.fields().get("k"));
                if (rows.merge(key, 1, Integer::sum) == deletesBeforeRow) {
                  job.write(0, rowOf(key, 0), 0);
                }
                job.write(0, Map.of("k", key, "x", sums.merge(key, event.get("x"), Long::sum)), 0);
              });
        };

    assertThat(new ScriptedVerdicts(spec, 1, script, script).judge().outcome()).isEqualTo(outcome);
  }

  /** A batch hides most of the model's deletes, so the job has fewer even with needless ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeleteThatABatchHasHiddenExcusesNoOther(boolean splits) {
    ScriptedJob job = new ScriptedJob(SPEC, 1);
    Map<Object, List<Long>> batches = new LinkedHashMap<>();
    Set<Object> spare = new HashSet<>();
    job.forEach(
        0,
        event -> {
          job.arrive(event, event.key());
          Object key = Objects.requireNonNull(event.fields().get("k"));
          List<Long> batch = batches.computeIfAbsent(key, first -> new ArrayList<>());
          batch.add(event.get("x"));
          if (batch.size() == 3) {
            boolean deletes = Collections.min(batch) < SMALL;
            if (deletes && event.get("x") >= SMALL) {
              spare.add(key);
            } else if (splits && !deletes && spare.remove(key) && event.get("x") % 3 == 0) {
              job.write(0, rowOf(key, 0), 0);
            }
            job.write(0, rowOf(key, event.get("x")), 0);
            batches.remove(key);
          }
        });
    batches.forEach((key, rest) -> job.write(0, rowOf(key, rest.get(rest.size() - 1)), 0));

    assertThat(job.finish()).isEqualTo(splits ? List.of(FindingKind.LOST) : List.of());
  }

  private static List<Finding> judge(long seed, boolean wrong) {
    ScriptedJob job = new ScriptedJob(SPEC, seed);
    Set<Long> standing = new HashSet<>();
    for (int lost = 0; lost < 30; lost++) {
      take(job, Objects.requireNonNull(job.read(0)), false);
    }
    job.restart();
    int[] left = {wrong ? 2 : 0};
    job.forEach(
        0,
        event -> {
          boolean updates = event.get("x") >= SMALL && !standing.add(event.key());
          if (event.get("x") < SMALL) {
            standing.remove(event.key());
          }
          take(job, event, updates && event.key() == 0 && left[0]-- > 0);
        });
    job.finish();
    return job.findings.list();
  }

  private static void take(ScriptedJob job, Fact event, boolean deletesFirst) {
    job.arrive(event, event.key());
    Object key = Objects.requireNonNull(event.fields().get("k"));
    if (deletesFirst) {
      job.write(0, rowOf(key, 0), 0);
    }
    job.write(0, rowOf(key, event.get("x")), 0);
  }

  private static Map<String, Object> rowOf(Object key, long value) {
    return value < SMALL
        ? Map.of("k", key, SequentialModel.Outputs.TOMBSTONE, true)
        : Map.of("k", key, "x", value);
  }

  /** The requirement. */
  public static final class Model implements SequentialModel {
    @Override
    public void onEvent(String input, Values event, Context context) {
      context.emit("last", rowOf(context.key(), event.getLong("x")));
    }
  }
}
