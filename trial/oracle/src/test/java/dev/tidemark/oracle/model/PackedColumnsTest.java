package dev.tidemark.oracle.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class PackedColumnsTest {
  @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
  void aPageComesBackAsItWas_inTheBitsThatItsColumnsNeed(@ForAll long seed) {
    Random random = new Random(seed);
    int width = 1 + random.nextInt(5);
    int rows = 1 + random.nextInt(130);
    long[] bases = random.longs(width).toArray();
    int[] shifts = random.ints(width, 0, Long.SIZE + 1).toArray();
    long[] page = new long[width * rows];
    Arrays.setAll(
        page,
        at ->
            (bases[at % width] >> 2)
                + (shifts[at % width] == Long.SIZE ? 0 : random.nextLong() >>> shifts[at % width]));
    long[] packed = new long[PackedColumns.mostLongs(page.length, width)];

    int length = PackedColumns.pack(page, width, packed);

    assertThat(PackedColumns.unpack(Arrays.copyOf(packed, length), width, page.length))
        .isEqualTo(page);
    int bitsOfARow = Arrays.stream(shifts).map(shift -> Math.min(64, 65 - shift)).sum();
    assertThat(length).isLessThanOrEqualTo(3 * width + rows * bitsOfARow / Long.SIZE);
  }
}
