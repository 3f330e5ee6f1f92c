package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.UndecidedCells;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the coverage of a complete run holds against a pass. Each release reads coverage in its own
 * way, so the first leader to read it writes that down, and every later one shows the same.
 *
 * @param undecided why some of its failed trials could not be judged whole, if so
 * @param shortfall what the spec asks for and no trial put to the test, if anything
 */
public record Conclusion(@Nullable String undecided, @Nullable String shortfall) {

  /** As this release reads it. */
  static Conclusion of(Scope scope, Set<String> cells) {
    return new Conclusion(UndecidedCells.why(cells).orElse(null), scope.shortfall());
  }

  /** The first one stays. Nothing that is shown changes, so the run keeps its revision. */
  static void store(Change change, Command.Conclude command) {
    Run shown = Run.find(change, command.run());
    long number = Objects.requireNonNullElse(shown.echoOf, shown.plan.number());
    Run run = Objects.requireNonNull(Run.load(change, number));
    if (run.lacksConclusion()) {
      run.conclusion = command.conclusion();
      change.putJson(Key.run(number), run);
    }
  }
}
