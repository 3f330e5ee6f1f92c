package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.table.types.logical.VarCharType;
import org.junit.jupiter.api.Test;

class ByteOrderTest {
  private static final char[] EDGES = {
    0, 'a', 0x7F, 0x80, 0xFF, 0x100, 0x3FFF, 0x4000, 0x4080, 0xFFFF
  };

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void keysCompareAsTheBytesThatFlinkWrites() {
    agree(LongSerializer.INSTANCE, random::nextLong);
    agree(IntSerializer.INSTANCE, () -> random.nextInt(-300, 300));
    agree(StringSerializer.INSTANCE, this::text);
  }

  @Test
  void soDoRows_whetherOrNotTheyAreBytesAlready() {
    RowDataSerializer rows = new RowDataSerializer(new BigIntType(), VarCharType.STRING_TYPE);
    agree(
        rows,
        () -> {
          RowData row = GenericRowData.of(random.nextLong(-2, 2), StringData.fromString(text()));
          return random.nextInt(4) == 0 ? row : rows.toBinaryRow(row).copy();
        });
  }

  private String text() {
    StringBuilder text = new StringBuilder("x".repeat(126 * random.nextInt(3)));
    random.ints(random.nextInt(4), 0, EDGES.length).forEach(at -> text.append(EDGES[at]));
    return text.toString();
  }

  private static <T> void agree(TypeSerializer<T> serializer, Supplier<T> keys) {
    ByteOrder<T> order = new ByteOrder<>(serializer);
    for (int pair = 0; pair < 20_000; pair++) {
      T one = keys.get();
      T other = keys.get();
      assertThat(Integer.signum(order.compare(one, other)))
          .isEqualTo(
              Integer.signum(Arrays.compareUnsigned(order.bytesOf(one), order.bytesOf(other))));
    }
  }
}
