package dev.tidemark.generator.contracts;

import dev.tidemark.generator.job.Job;
import java.util.Locale;
import java.util.Optional;

/** The kinds of contract. */
public enum Contract {
  WINDOW,
  STAGES,
  MODEL,
  QUERY,
  COMPARE;

  /** Empty if this kind cannot state the job. */
  public Optional<Draft> state(Job job) {
    Draft draft = new Draft(job);
    boolean fits =
        switch (this) {
          case WINDOW -> ByWindow.fill(draft);
          case STAGES -> ByStages.fill(draft);
          case MODEL -> ByModel.fill(draft);
          case QUERY -> ByComparison.fillWithQuery(draft);
          case COMPARE -> ByComparison.fill(draft);
        };
    return fits ? Optional.of(draft) : Optional.empty();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
