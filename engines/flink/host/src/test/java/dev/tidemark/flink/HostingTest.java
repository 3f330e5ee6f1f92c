package dev.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HostingTest {
  @Test
  void anyFourSeedsInARowHostAJobInBothWays() {
    for (long first = -500; first < 500; first++) {
      assertThat(from(first, 4)).map(Hosting::copiesState).contains(true, false);
      assertThat(from(first, 4)).map(Hosting::losesStatics).contains(true, false);
    }
  }

  @Test
  void everyCombinationHasItsSeeds() {
    assertThat(from(0, 2_000).stream().distinct()).hasSize(8);
  }

  private static List<Hosting> from(long first, int seeds) {
    return LongStream.range(first, first + seeds).mapToObj(Hosting::of).toList();
  }
}
