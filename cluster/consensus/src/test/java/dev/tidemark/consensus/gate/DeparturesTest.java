package dev.tidemark.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeparturesTest {
  private static final Departures WITHOUT_C = Departures.NONE.withGone("c", "burnt");

  private static ProbeReport report(String id, int startsHeard) {
    return new ProbeReport(
        id,
        1,
        1,
        new Position(1, 5),
        Set.of("a", "b", "c"),
        Position.NONE,
        false,
        startsHeard,
        Departures.NONE,
        LastChange.UNKNOWN);
  }

  @Test
  void aMinorityFindsNoFloorThoughItHoldsAllTheOthersGone() {
    ProbeRounds rounds = new ProbeRounds();
    Set<String> gone = Set.of("b", "c");

    rounds.finish(report("a", 0), List.of(), gone);
    assertThat(rounds.finish(report("a", 0), List.of(), gone)).isEmpty();
    assertThat(rounds.silent()).containsExactly("b", "c");

    rounds.finish(report("a", 0), List.of(report("b", 1)), gone);
    assertThat(rounds.finish(report("a", 0), List.of(report("b", 1)), gone)).isPresent();
  }

  @Test
  void besideAnOlderReleaseAStoredDeclarationMustBeRepeated() {
    assertThat(WITHOUT_C.goneBeside(List.of(report("b", 1)), Set.of())).containsExactly("c");
    assertThat(WITHOUT_C.goneBeside(List.of(report("b", 0)), Set.of())).isEmpty();
    assertThat(WITHOUT_C.goneBeside(List.of(report("b", 0)), Set.of("c"))).containsExactly("c");
  }
}
