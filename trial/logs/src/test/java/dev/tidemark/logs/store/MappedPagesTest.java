package dev.tidemark.logs.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MappedPagesTest {
  @Test
  void aFlippedBitInTheFileIsNoticed() {
    byte[] bytes = new byte[10 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    try (Pages pages = new Pages()) {
      long address = pages.add(bytes);
      assertThat(ByteBuffer.wrap(pages.bytes(address))).isEqualTo(ByteBuffer.wrap(bytes));

      ByteBuffer mapped = pages.pageOf(9 << 20);
      mapped.put(77, (byte) (mapped.get(77) ^ 1));

      assertThatThrownBy(() -> pages.bytes(address))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("checksum");
    }
  }
}
