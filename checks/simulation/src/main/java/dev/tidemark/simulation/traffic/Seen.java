package dev.tidemark.simulation.traffic;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.message.RunStatus;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * What a client saw of one run.
 *
 * @param shownMillis the time left that was shown, by the time since the submit
 * @param nearlyDoneMillis when it last saw less than 99% saved
 */
public record Seen(RunStatus run, Map<Long, Long> shownMillis, long nearlyDoneMillis) {
  double millis() {
    return requireNonNull(run.timing().endedAtMillis()) - (double) run.timing().acceptedAtMillis();
  }

  double tailMillis() {
    return millis() - nearlyDoneMillis;
  }

  /** At each look from 99% on, the time that was left over the time that was shown. */
  DoubleStream tailOverShown() {
    return shownMillis.entrySet().stream()
        .filter(shown -> shown.getKey() > nearlyDoneMillis)
        .mapToDouble(shown -> (millis() - shown.getKey()) / Math.max(1, shown.getValue()));
  }

  /** From its submit until its last seed was leased. */
  boolean wantsCoresAt(long sinceSubmitMillis) {
    return sinceSubmitMillis >= 0 && sinceSubmitMillis < millis() - run.timing().tailMillis();
  }

  /** Whether the first end that was shown after this part of its time was right within 25%. */
  boolean wasForeseen(double part) {
    return shownMillis.entrySet().stream()
        .filter(shown -> shown.getKey() >= part * millis())
        .findFirst()
        .or(() -> shownMillis.entrySet().stream().reduce((earlier, later) -> later))
        .filter(shown -> Math.abs(shown.getKey() + shown.getValue() - millis()) <= millis() / 4)
        .isPresent();
  }
}
