package dev.tidemark.generator.steps;

import java.util.List;
import java.util.SplittableRandom;

/** The draws of one seed. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  public boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }

  /** Both bounds are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  @SafeVarargs
  public final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  public <T> T among(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
