package dev.tidemark.oracle.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.MemoryScratch;
import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class WriteOrderTest {
  private record Row(int group, int rank, int sequence) {}

  /** The rows of one checkpoint are committed in any order, and the groups spill. */
  @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
  void itFindsABreachJustIfSomePairIsTheWrongWayRound(@ForAll long seed) {
    Random random = new Random(seed);
    List<Row> rows = new ArrayList<>();
    for (int sequence = 0; sequence < 200; sequence++) {
      int back = random.nextInt(100) == 0 ? random.nextInt(20) : 0;
      rows.add(new Row(random.nextInt(30), sequence / 3 - back, sequence));
    }
    List<Supplier<Evidence>> breaches = new ArrayList<>();
    WriteOrder order = new WriteOrder("broken", breaches::add, new Spill(new MemoryScratch(), 30));
    for (int from = 0; from < rows.size(); from += 50) {
      List<Row> checkpoint = new ArrayList<>(rows.subList(from, from + 50));
      Collections.shuffle(checkpoint, random);
      checkpoint.forEach(row -> order.add(row.group, row.rank, 0, write(row)));
      order.settle();
    }

    assertThat(!breaches.isEmpty())
        .isEqualTo(
            rows.stream().anyMatch(one -> rows.stream().anyMatch(other -> overtook(one, other))));
  }

  private static boolean overtook(Row one, Row other) {
    return one.group == other.group && one.rank > other.rank && one.sequence < other.sequence;
  }

  private static Write write(Row row) {
    Rows rows = new Rows(0, "transaction", new Stretch("sink", 0));
    rows.add(new byte[0], 0, 0, row.sequence);
    return new Write().of(Batch.of(rows, any -> row), 0, rows, 0);
  }
}
