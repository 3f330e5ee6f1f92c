package dev.tidemark.protocol.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StopRuleTest {
  /** A letter for each of the members n0, n1, ...: ready, joining or down. */
  private static List<NodeStatus> nodes(String states) {
    List<Member> members =
        IntStream.range(0, states.length())
            .mapToObj(i -> new Member("n" + i, "host", i, i))
            .toList();
    return IntStream.range(0, states.length())
        .mapToObj(
            i ->
                states.charAt(i) == 'd'
                    ? new NodeStatus(
                        "url", "down", false, null, null, List.of(), 0, 0, 0, 0, null, 0, 0, null)
                    : new NodeStatus(
                        "n" + i,
                        "follower",
                        states.charAt(i) == 'r',
                        null,
                        "url",
                        members,
                        1,
                        0,
                        0,
                        0,
                        null,
                        0,
                        0,
                        null))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rrr", "jrr", "rrrrr", "rdrrr", "ddrrr"})
  void aCoordinatorMayStopIfTheOthersAreAReadyMajority(String states) {
    StopRule.check("n0", nodes(states), Set.of());
  }

  @ParameterizedTest
  @CsvSource({"r, it takes 1.", "rdr, n1.", "rrj, n2.", "rdjrr, n1 and n2."})
  void otherwiseItIsRefusedAndWhatIsLackingNamed(String states, String ending) {
    assertThatThrownBy(() -> StopRule.check("n0", nodes(states), Set.of()))
        .hasMessageContaining("would end service")
        .hasMessageEndingWith(ending);
  }
}
