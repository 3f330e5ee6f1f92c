package dev.tidemark.generator.shapes;

import dev.tidemark.generator.contracts.Contract;
import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.steps.ClockWindow;
import dev.tidemark.generator.steps.Deduplication;
import dev.tidemark.generator.steps.Filter;
import dev.tidemark.generator.steps.Peak;
import dev.tidemark.generator.steps.Window;
import java.util.List;
import java.util.Locale;

/** An ordinary way to write a job, other than the plainest. */
public enum Habit {
  /** Its rows leave in batches. */
  BATCHES,
  /** A timer releases every total that the watermark has passed. */
  DRAINS,
  /** Its window's function does the filtering. */
  FILTERS_INSIDE,
  /** It does not write an update that leaves the row as it is. */
  SKIPS,
  /** It writes only the newest of several updates. */
  COMBINES,
  /** A rebalance lets a resend overtake its original, so either copy may be kept. */
  DEALS;

  boolean suits(Job job) {
    List<Step> steps = job.steps();
    Window window = job.first(Window.class).orElse(null);
    boolean updates = window != null && window.latenessMillis() > 0;
    boolean ofOneWindow = updates && steps.stream().filter(Window.class::isInstance).count() == 1;
    boolean upserts = ofOneWindow && job.sink().upserts();
    return !job.inSql()
        && switch (this) {
          case BATCHES -> !job.has(ClockWindow.class);
          case DRAINS -> window != null && !updates;
          // Elsewhere, a record that the function skips would still join sessions, or be late.
          case FILTERS_INSIDE ->
              window != null
                  && steps.indexOf(window) == 1
                  && steps.get(0) instanceof Filter
                  && window.kind() != Window.Kind.SESSION
                  && !updates
                  && !window.lateOutput();
          case SKIPS ->
              upserts
                  && steps.get(steps.size() - 1).equals(window)
                  && !Column.names(job.columns()).contains("worth");
          // A record key would ask for the order of the firings.
          case COMBINES ->
              upserts || (ofOneWindow && job.sink().key().isEmpty() && !job.has(Job.Join.class));
          case DEALS -> window != null && job.has(Deduplication.class);
        };
  }

  /** A model says which records reach its operator, and owes each row that is no upsert's. */
  public boolean canBeStatedBy(Contract contract, Job job) {
    return contract != Contract.MODEL
        || !(this == FILTERS_INSIDE || (this == COMBINES && !job.sink().upserts()));
  }

  /** The job that the contract states. */
  public Job requirement(Job drawn) {
    return this == SKIPS ? drawn.followedBy(new Peak()) : drawn;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
