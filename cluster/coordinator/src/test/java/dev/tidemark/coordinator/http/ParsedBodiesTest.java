package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParsedBodiesTest {
  private static final long HEAP_BYTES = 256 << 20;
  private static final int ITEMS = 100_000;
  private static final int BYTES_PER_STRING = 52;

  @ParameterizedTest
  @ValueSource(strings = {"\"a\",", "{},", "[],", "1000,"})
  void longListsAreParsedOnlyAsFarAsTheHeapHoldsTheirItems(String item) {
    Bodies bodies = new Bodies(HEAP_BYTES, Path.of(""), () -> true, Runnable::run);
    byte[] unclosed = ("[" + item.repeat(ITEMS)).getBytes(UTF_8);
    List<Runnable> ends = new ArrayList<>();
    for (int caller = 0; caller < 50; caller++) {
      bodies.mayParse(unclosed, ends::add);
    }

    assertThat((long) ends.size() * ITEMS * BYTES_PER_STRING).isBetween(1L, HEAP_BYTES / 4);
    assertThat(bodies.mayParse("{}".getBytes(UTF_8), ends::add)).isTrue();
    ends.remove(0).run();
    assertThat(bodies.mayParse(unclosed, ends::add)).isTrue();
  }
}
