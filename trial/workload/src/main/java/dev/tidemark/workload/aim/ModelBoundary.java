package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.workload.probe.Sight;

/**
 * How the comparisons or the roundings of one line of a model have fared in a trial.
 *
 * @param line such as {@code Limits.java:17}
 */
public record ModelBoundary(String line, Boundary.Kind kind, State state) {
  /** Whether some event is on the boundary. */
  public enum State {
    MET,
    /** None is, though for all that the fields' ranges tell one could be. */
    OWED,
    /** A total over several keys is, in the order that the job got. */
    SHARED_MET,
    /** Such a total is not. */
    SHARED_OWED,
    /** None is, and nothing shows that one could be. */
    UNCERTAIN
  }

  static ModelBoundary of(ModelSite site, State state) {
    Boundary.Kind kind =
        !(site.first instanceof Sight.Rounded seen)
            ? Boundary.Kind.EQUALITY
            : seen.step() == Sight.Step.AT_WHOLES ? Boundary.Kind.WHOLE : Boundary.Kind.TIE;
    return new ModelBoundary(site.place.line(), kind, state);
  }

  public String name() {
    return "the model's %s at %s"
        .formatted(kind == Boundary.Kind.EQUALITY ? "comparison" : "rounding", line);
  }
}
