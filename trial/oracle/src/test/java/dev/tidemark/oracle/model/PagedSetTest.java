package dev.tidemark.oracle.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.MemoryScratch;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class PagedSetTest {
  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void itHasTheMembersOfASetUnderAnyBudget(@ForAll long seed) {
    Random random = new Random(seed);
    PagedSet set = new PagedSet(new Spill(new MemoryScratch(), random.nextInt(200)));
    Set<Long> model = new HashSet<>();
    for (int step = 0; step < 3_000; step++) {
      long number = (random.nextInt(400) - 200L) << (random.nextBoolean() ? 0 : random.nextInt(64));
      assertThat(set.add(number)).isEqualTo(model.add(number));
    }
  }
}
