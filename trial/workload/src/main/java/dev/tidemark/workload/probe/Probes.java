package dev.tidemark.workload.probe;

import dev.tidemark.workload.probe.Sight.Compared;
import dev.tidemark.workload.probe.Sight.Step;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a copy of a model calls before it compares or rounds, with the same operands. */
public final class Probes {
  private static final Set<String> COMPARING =
      Set.of("compare", "compareTo", "equals", "signum", "isAfter", "isBefore");

  private static final Set<String> DIVIDING = Set.of("floorDiv", "floorMod", "ceilDiv");

  private Probes() {}

  static boolean watches(String method, boolean ofTexts) {
    return ofTexts
        ? TextTest.of(method) != null
        : COMPARING.contains(method)
            || DIVIDING.contains(method)
            || Roundings.METHODS.contains(method);
  }

  /** Comes before a call of the model's own code, and again after it. */
  public static void passes(int call, Class<?> caller) {
    loaderOf(caller).callers ^= call;
  }

  /** The first operand is the receiver, if there is one. */
  public static void see(
      @Nullable Object[] operands, String method, Class<?> caller, String instruction) {
    ProbingLoader loader = loaderOf(caller);
    Watcher watcher = loader.watcher;
    if (watcher == null) {
      return;
    }
    Place place = new Place(instruction, loader.callers);
    TextTest test = TextTest.of(method);
    if (loader.shown == ProbingLoader.Shown.FOREIGN_CALLS) {
      for (int one = 0; one < operands.length; one++) {
        for (int other = 0; other < one; other++) {
          tell(
              watcher, place.part(one + " and " + other), compared(operands[other], operands[one]));
        }
        for (BigDecimal limit : loader.foreign.of(method)) {
          tell(watcher, place.part(one + " at " + limit), compared(operands[one], limit));
        }
      }
    } else if (loader.ofTexts() && test != null) {
      Object other = operands.length == 1 || test == TextTest.DROPS_CASE ? "" : operands[1];
      seeText(loader, watcher, place, operands[0], test, other);
      seeText(loader, watcher, place, other, test, operands[0]);
    } else if (COMPARING.contains(method)) {
      tell(
          watcher,
          place,
          compared(operands[0], operands.length > 1 ? operands[1] : BigDecimal.ZERO));
    } else if (!DIVIDING.contains(method)) {
      tell(watcher, place, Roundings.of(method, operands));
    } else if (operands[0] instanceof Number over
        && operands[operands.length - 1] instanceof Number under) {
      BigDecimal dividend = BigDecimal.valueOf(over.longValue());
      BigDecimal divisor = BigDecimal.valueOf(under.longValue());
      tell(watcher, place, Roundings.of(Step.AT_WHOLES, dividend, divisor));
      tell(watcher, place.twin(), Roundings.of(Step.PERHAPS_AT_HALVES, dividend, divisor));
    }
  }

  private static void seeText(
      ProbingLoader loader,
      Watcher watcher,
      Place place,
      @Nullable Object tested,
      TextTest test,
      @Nullable Object against) {
    if (!(tested instanceof String text) || text.isEmpty()) {
      return;
    }
    Object others = against instanceof Map<?, ?> map ? map.keySet() : against;
    boolean one = others instanceof CharSequence || others instanceof Pattern;
    Collection<?> all = others instanceof Collection<?> some ? some : List.of();
    if (one) {
      all = List.of(String.valueOf(others));
    }
    int flags = others instanceof Pattern pattern ? pattern.flags() : 0;
    for (Object each : all) {
      if (each instanceof String constant && loader.constants.contains(constant)) {
        watcher.sees(place, text, one ? test : TextTest.EQUALS, constant, flags);
      }
    }
  }

  private static @Nullable Compared compared(@Nullable Object one, @Nullable Object other) {
    Number left = numberOf(one);
    Number right = numberOf(other);
    if (left == null || right == null) {
      return null;
    }
    boolean exact = !(left instanceof Double || left instanceof Float);
    double gap =
        exact
            ? decimalOf(left).subtract(decimalOf(right)).doubleValue()
            : left.doubleValue() - right.doubleValue();
    return new Compared(left.doubleValue(), right.doubleValue(), gap, exact);
  }

  private static @Nullable Number numberOf(@Nullable Object value) {
    Object span =
        value instanceof Instant time
            ? Duration.ofSeconds(time.getEpochSecond(), time.getNano())
            : value;
    if (span instanceof Duration length) {
      return BigDecimal.valueOf(length.toSeconds())
          .add(BigDecimal.valueOf(length.toMillisPart(), 3));
    }
    return value instanceof Number number ? number : null;
  }

  private static BigDecimal decimalOf(Number value) {
    return value instanceof BigDecimal exact
        ? exact
        : value instanceof BigInteger whole
            ? new BigDecimal(whole)
            : BigDecimal.valueOf(value.longValue());
  }

  private static void tell(Watcher watcher, Place place, @Nullable Sight sight) {
    if (sight != null && Double.isFinite(sight.gap())) {
      watcher.sees(place, sight);
    }
  }

  private static ProbingLoader loaderOf(Class<?> caller) {
    return (ProbingLoader) Objects.requireNonNull(caller.getClassLoader());
  }
}
