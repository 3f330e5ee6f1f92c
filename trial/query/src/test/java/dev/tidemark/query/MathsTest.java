package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.query.sql.Maths;
import org.junit.jupiter.api.Test;

class MathsTest {
  /** A job in a trial gets StrictMath's, which on x86 is another for 3. */
  @Test
  void aLogarithmIsTheProcessors() {
    assertThat(Maths.ln(3))
        .as("expected to fail: ln-differs-in-its-last-bit")
        .isEqualTo(Math.log(3));
  }
}
