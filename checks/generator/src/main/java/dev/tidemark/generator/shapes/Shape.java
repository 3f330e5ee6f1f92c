package dev.tidemark.generator.shapes;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.steps.Deduplication;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** How a job is written. Its contract does not know. */
public record Shape(Habit habit, boolean chained) {
  /** A step that keeps the columns, and that no contract states. */
  private record Unstated(String name) implements Step {
    @Override
    public String terms(Job job) {
      return name;
    }
  }

  private record FilteringWindow(Step filter, Step window) implements Step {
    @Override
    public String terms(Job job) {
      return window.terms(job) + " buffered keeps=" + filter.terms(job).replace(' ', ';');
    }

    @Override
    public List<Column> columnsAfter(List<Column> given) {
      return window.columnsAfter(given);
    }
  }

  /** All that suit a job. */
  public static List<Shape> of(Job job) {
    return Stream.of(Habit.values())
        .filter(habit -> habit.suits(job))
        .flatMap(habit -> Stream.of(new Shape(habit, true), new Shape(habit, false)))
        .toList();
  }

  /**
   * Writes a right job or its mutant this way. A mutant has the right job's steps or their twins,
   * and perhaps more after them.
   */
  public Job rewrite(Job job, Job right) {
    List<Step> steps = new ArrayList<>(job.steps());
    int end = right.steps().size();
    switch (habit) {
      case BATCHES -> steps.add(end, new Unstated("batch"));
      case DRAINS -> steps.add(end, new Unstated("drain"));
      case SKIPS -> steps.add(end, new Unstated("changes"));
      case COMBINES -> steps.add(end, new Unstated("combine"));
      case DEALS ->
          steps.add(right.steps().indexOf(new Deduplication(false)), new Unstated("deal"));
      case FILTERS_INSIDE -> {
        Step filter = steps.remove(0);
        steps.set(0, new FilteringWindow(filter, steps.get(0)));
      }
    }
    if (!chained) {
      steps.add(0, new Unstated("unchain"));
    }
    return job.with(steps, job.sink());
  }

  @Override
  public String toString() {
    return habit + (chained ? "" : "-unchained");
  }
}
