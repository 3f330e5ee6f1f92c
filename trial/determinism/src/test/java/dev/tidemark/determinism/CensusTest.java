package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.ObjectGraph.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** How much a census reads of a very large table. */
class CensusTest {
  private static final int ROWS = 120_000;

  private static final class Statics {
    static final List<Object> TABLE = new ArrayList<>();
    static final List<Object> BESIDE = List.of((Object) new long[1]);
  }

  private static List<Object> read = List.of();

  @BeforeAll
  static void readTheTables() {
    Stream.generate(() -> new long[1]).limit(ROWS).forEach(Statics.TABLE::add);
    Statics.TABLE.add(new int[1]);
    ObjectGraph graph = ObjectGraph.census(ObjectGraph.fieldsOf(Statics.class, true), OwnCode.ALL);
    read = graph.nodes().stream().map(Node::object).toList();
  }

  @AfterAll
  static void letGo() {
    Statics.TABLE.clear();
    read = List.of();
  }

  @Test
  void itKeepsABoundedNumberOfRows() {
    assertThat(read.size()).isLessThan(ROWS / 2);
  }

  @Test
  void theRowsHideNeitherAnotherClassNorAnotherField() {
    assertThat(read.contains(Statics.TABLE.get(ROWS))).isTrue();
    assertThat(read.contains(Statics.BESIDE.get(0))).isTrue();
  }

  @Test
  void theLastRowIsNotRead() {
    assertThat(read.contains(Statics.TABLE.get(ROWS - 1)))
        .as("expected to fail: races-in-a-large-tables-last-rows")
        .isFalse();
  }
}
