package dev.tidemark.oracle.fine;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.CopiedTime;
import dev.tidemark.spec.FineDigits;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.workload.Event;
import dev.tidemark.workload.EventIds;
import dev.tidemark.workload.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values of one {@link FineColumn} that lack digits. Some rightly do: a constant, a default, or
 * the time of a producer that writes none. So in the end each is looked up among the events. So are
 * the others, since a mistake with the digits may move a time.
 */
final class CutTimes {
  private static final int MOST_KEPT = 100_000;
  private static final int MOST_CONSTANTS = 8;
  private static final BigDecimal SECOND = BigDecimal.valueOf(1_000);

  /** A row's value, and how many digits it has room for. */
  private record Suspect(BigDecimal value, int room, long atMillis, String transaction) {}

  /** An event's time, and how many digits it was written with. */
  private record Written(long millis, int digits) {}

  final FineColumn column;

  /** By their whole milliseconds. */
  private final Map<Long, Suspect> suspects = new LinkedHashMap<>();

  /** The values that no event is yet known to have, by their whole milliseconds. */
  private final Map<Long, Suspect> strays = new LinkedHashMap<>();

  CutTimes(FineColumn column) {
    this.column = column;
  }

  void add(@Nullable Object value, long atMillis, String transaction) {
    BigDecimal time =
        value instanceof Long whole
            ? BigDecimal.valueOf(whole)
            : value instanceof BigDecimal exact ? exact : null;
    if (time == null) {
      return;
    }
    int room = column.declared() ? column.digits() : Math.min(column.digits(), time.scale());
    long millis = time.setScale(0, RoundingMode.FLOOR).longValue();
    Suspect row = new Suspect(time, room, atMillis, transaction);
    if (FineDigits.keptBy(time) < room && suspects.size() < MOST_KEPT) {
      suspects.putIfAbsent(millis, row);
    }
    if (strays.size() < MOST_KEPT) {
      strays.putIfAbsent(millis, row);
    }
  }

  void report(Contract contract, Workload workload, Runnable onStep, Findings findings) {
    if (strays.isEmpty()) {
      return;
    }
    Map<Long, Written> written = new HashMap<>();
    column.time().origins().forEach(origin -> lookUp(origin, contract, workload, onStep, written));
    // A model that gives other times under the field's name computes them.
    if (column.time().byName() && written.size() < suspects.size()) {
      return;
    }
    suspects.forEach(
        (millis, suspect) -> {
          Written source = written.getOrDefault(millis, new Written(millis, 0));
          int due = Math.min(suspect.room, source.digits);
          if (FineDigits.keptBy(suspect.value) < due && !mayBeConstant(suspect.value)) {
            findings.add(FindingKind.WRONG_TOTAL, () -> about(suspect, source.millis, due));
          }
        });
  }

  /**
   * What stands for no time is 0, 1, -1 or a date, and an event may happen to lie there too. A job
   * that cuts its times cuts others as well.
   */
  private static boolean mayBeConstant(BigDecimal millis) {
    return millis.abs().compareTo(BigDecimal.ONE) <= 0 || millis.remainder(SECOND).signum() == 0;
  }

  /**
   * A column whose only other values are constants must have the same ones when times have digits.
   * One new value may be a constant that the digits have brought out, by breaking a tie.
   *
   * @param whole the column in an execution whose times had none
   */
  void reportStrays(CutTimes whole, Findings findings) {
    List<Suspect> moved =
        strays.entrySet().stream()
            .filter(stray -> !whole.strays.containsKey(stray.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    if (moved.size() > 1 && whole.strays.size() <= (column.time().byName() ? 0 : MOST_CONSTANTS)) {
      moved.forEach(stray -> findings.add(FindingKind.WRONG_TOTAL, () -> aboutStray(stray)));
    }
  }

  private Evidence aboutStray(Suspect stray) {
    return new Evidence(
            "A row's '%s' is a copy of an input's time, and is moved by its digits below a millisecond."
                .formatted(column.name()))
        .at(stray.atMillis)
        .output(column.output())
        .transaction(stray.transaction)
        .expected("the time of an event")
        .actual(column.name() + " = " + stray.value.toPlainString() + " ms");
  }

  /** Notes for each suspect the event with the fewest digits that it may be from. */
  private void lookUp(
      CopiedTime.Origin origin,
      Contract contract,
      Workload workload,
      Runnable onStep,
      Map<Long, Written> written) {
    int input = List.copyOf(contract.inputs().keySet()).indexOf(origin.input());
    int slot =
        Objects.requireNonNull(contract.inputs().get(origin.input())).indexOf(origin.field());
    int[] digits = origin.digitsIn(contract);
    Event event = workload.newEvent();
    for (int partition = 0; partition < workload.partitions(input); partition++) {
      for (int offset = 0; offset < workload.length(input, partition); offset++) {
        onStep.run();
        workload.load(EventIds.of(input, partition, offset), event);
        long time = event.values[slot];
        if (!event.corrupt && time != Type.NULL) {
          Written source = new Written(time, digits[event.version]);
          note(time, source, written);
          // Before 1970, a division cuts a time to the next millisecond.
          if (time < 0 && source.digits > 0) {
            note(time + 1, source, written);
          }
        }
      }
    }
  }

  private void note(long millis, Written source, Map<Long, Written> written) {
    strays.remove(millis);
    if (suspects.containsKey(millis)) {
      written.merge(millis, source, (one, other) -> other.digits < one.digits ? other : one);
    }
  }

  private Evidence about(Suspect suspect, long millis, int digits) {
    return evidence(column.output(), column.name(), suspect.value, millis, digits)
        .at(suspect.atMillis)
        .transaction(suspect.transaction);
  }

  /** That a row's value is not those milliseconds with so many digits. */
  static Evidence evidence(String output, String name, BigDecimal value, long millis, int digits) {
    BigDecimal right = BigDecimal.valueOf(millis).add(FineDigits.fraction(digits));
    return new Evidence(
            "A row's '%s' is a copy of an input's time, and has lost digits below a millisecond."
                .formatted(name))
        .output(output)
        .expected(name + " = " + right.toPlainString() + " ms")
        .actual(name + " = " + value.toPlainString() + " ms");
  }
}
