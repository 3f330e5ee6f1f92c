package dev.tidemark.spec;

import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.text.Quantities;
import java.util.OptionalLong;

/**
 * What {@code assume.harmless-expiry} names: a time to live, as in {@code seen after 24h}, or by a
 * name alone the timers of an operator or the durations of a part of the contract.
 */
public record Expiry(String name, OptionalLong afterMillis) {
  /** A state's name alone trusts this length and no other, or a month could be cut to it. */
  private static final long USUAL_MILLIS = 86_400_000;

  private static final String AFTER = " after ";

  public static Expiry parse(String text) {
    int split = text.lastIndexOf(AFTER);
    try {
      return split < 0
          ? new Expiry(text, OptionalLong.empty())
          : new Expiry(
              text.substring(0, split),
              OptionalLong.of(Quantities.durationMillis(text.substring(split + AFTER.length()))));
    } catch (Mistake partOfTheName) {
      return new Expiry(text, OptionalLong.empty());
    }
  }

  /** The shortest time to live that this line of a spec trusts. */
  long trustedMillis() {
    return afterMillis.orElse(USUAL_MILLIS);
  }

  boolean covers(String subject) {
    Expiry hazard = parse(subject);
    long millis = hazard.afterMillis.orElse(trustedMillis());
    return name.equals(hazard.name)
        && (afterMillis.isEmpty() ? millis == USUAL_MILLIS : millis >= trustedMillis());
  }

  @Override
  public String toString() {
    return afterMillis.isEmpty()
        ? name
        : name + AFTER + Quantities.spellDuration(afterMillis.getAsLong());
  }
}
