package dev.tidemark.coordinator.confirmation;

import dev.tidemark.protocol.message.RunStatus;
import java.util.List;
import java.util.Objects;

/** Tells a person why a failure is not confirmed, and what would decide it. */
public final class ConfirmationText {
  private ConfirmationText() {}

  public static RunStatus.Unconfirmed shown(Confirmation seed) {
    return new RunStatus.Unconfirmed(
        firstFailure(seed).verdict(),
        seed.machines(Word::fails),
        seed.machines(word -> !word.fails()));
  }

  public static String reason(Confirmation seed) {
    Word failure = firstFailure(seed);
    if (seed.state() == Confirmation.State.ALARM) {
      return alarm(seed, failure);
    }
    boolean thrown = Objects.requireNonNull(failure.claim()).thrown();
    String found =
        "Seed %d %s on machine %s"
            .formatted(failure.verdict().seed(), thrown ? "throws" : "fails", failure.machine());
    List<String> others = seed.machines(word -> !word.agreesWith(failure));
    String why;
    if (!others.isEmpty() && !others.contains(failure.machine())) {
      why =
          ", and %s gives another result. A third machine must decide, unless you distrust the sick one with 'tidemark cluster distrust'"
              .formatted(others.get(0));
    } else if (seed.machines(Word::fails).size() < seed.witnesses()) {
      why =
          ", and no other machine has confirmed that. If the cluster has only one machine, say so with 'tidemark cluster witnesses 1'. If several go by that name, give their workers --machine";
    } else {
      why = ", and no new JVM has confirmed that";
    }
    String exception = String.valueOf(failure.verdict().reason()).lines().findFirst().orElse("");
    return found + (thrown ? " (" + exception + ")" : "") + why;
  }

  private static String alarm(Confirmation seed, Word failure) {
    List<String> wavering = seed.machines(word -> !seed.isSteady(word));
    String difference =
        seed.words().stream()
            .map(Word::difference)
            .filter(Objects::nonNull)
            .findFirst()
            .map(text -> ". " + text)
            .orElse("");
    return "Determinism alarm: seed %d gave different results on %s. The job does not replay, or a machine is sick%s"
        .formatted(
            failure.verdict().seed(),
            wavering.size() == 1
                ? "machine " + wavering.get(0)
                : "machines " + String.join(", ", seed.machines(word -> true)),
            difference);
  }

  private static Word firstFailure(Confirmation seed) {
    return seed.words().stream().filter(Word::fails).findFirst().orElseThrow();
  }
}
