package dev.tidemark.protocol.message;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whose word the cluster takes for a failure, as its operators have stated.
 *
 * @param stated how many machines must see a failure; null if nobody has said
 * @param whileAlone the number holds only until workers of two machines are there at once. The
 *     leader then raises it for good
 * @param distrusted the machines that get no trials, and whose results are not taken
 */
public record Trust(@Nullable Integer stated, boolean whileAlone, List<String> distrusted) {
  public static final int USUAL_WITNESSES = 2;
  public static final Trust UNSTATED = new Trust(null, false, List.of());

  /**
   * What an operator changes. It can be repeated.
   *
   * @param witnesses 1 or 2
   * @param whileAlone goes with {@code witnesses}
   * @param distrust a machine
   * @param restore a machine that is trusted again
   */
  public record Change(
      @Nullable Integer witnesses,
      boolean whileAlone,
      @Nullable String distrust,
      @Nullable String restore) {
    public static Change toWitnesses(int witnesses) {
      return new Change(witnesses, false, null, null);
    }

    public static Change toOneWitnessWhileAlone() {
      return new Change(1, true, null, null);
    }

    public static Change distrusting(String machine) {
      return new Change(null, false, machine, null);
    }

    public static Change restoring(String machine) {
      return new Change(null, false, null, machine);
    }
  }

  public int witnesses() {
    return Objects.requireNonNullElse(stated, USUAL_WITNESSES);
  }
}
