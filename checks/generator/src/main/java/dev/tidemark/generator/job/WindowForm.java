package dev.tidemark.generator.job;

import java.util.LinkedHashMap;
import java.util.Map;

/** A contract with one {@code window}, as a job's steps fill it in. */
public final class WindowForm {
  public final Job job;

  /** Further keys of the input {@code trades}, and of the output {@code rows}. */
  public final Map<String, Object> input = new LinkedHashMap<>();

  public final Map<String, Object> output = new LinkedHashMap<>();
  public final Map<String, Object> window = new LinkedHashMap<>();

  /** Until there is a window they are an event's, and then a result's. */
  public final Map<String, String> formulas = new LinkedHashMap<>();

  public WindowForm(Job job) {
    this.job = job;
  }
}
