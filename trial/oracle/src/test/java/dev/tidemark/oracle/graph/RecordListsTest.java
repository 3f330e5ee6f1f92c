package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.MemoryScratch;
import dev.tidemark.oracle.ScriptedJob;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordListsTest {
  private static final Graph GRAPH =
      Objects.requireNonNull(
          ScriptedJob.parse(
                  """
                  contract:
                    inputs:
                      in: {format: json, key: k, time: t, fields: {x: long 1..9}, watermarks: 5s}
                    stages:
                      some: {from: in, filter: x > 1}
                    outputs:
                      out: {from: some}
                  """)
              .contract()
              .graph());

  /** Times are out of order, some searches go far back, and the lists spill. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aSearchPassesOverMostEarlierRecords_andNoOther(long seed) {
    Random random = new Random(seed);
    RecordLists lists =
        new RecordLists(
            new RecordColumns(new Layout(List.of()), List.of(), GRAPH, List.of()),
            new Spill(new MemoryScratch(), 400));
    List<List<Long>> plain = List.of(new ArrayList<>(), new ArrayList<>());
    long passedOver = 0;
    long kept = 0;
    for (long now = 0; now < 2_000; now++) {
      int key = random.nextInt(plain.size());
      long from = now - random.nextInt(random.nextInt(10) == 0 ? 300 : 20);
      lists.seek(key);
      int first = lists.firstFrom(from, now - 20);
      assertThat(IntStream.range(first, lists.size()).mapToObj(lists::time).filter(t -> t >= from))
          .containsExactlyElementsOf(plain.get(key).stream().filter(t -> t >= from).toList());
      passedOver += first;
      kept += lists.size();

      long time = now - random.nextInt(10);
      lists.insert(lists.size(), TrueRecord.unknown(0, time), now, 0);
      plain.get(key).add(time);
      if (random.nextInt(400) == 0) {
        long over = now - 100;
        lists.removeIf(each -> each < over);
        plain.forEach(times -> times.removeIf(each -> each < over));
      }
    }
    assertThat(passedOver).isGreaterThan(kept / 2);
  }
}
