package dev.tidemark.explain.evidence;

import dev.tidemark.explain.trace.Tweak;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import org.jspecify.annotations.Nullable;

/**
 * What to find out about a seed, under a spec that differs from its own in all but the jars.
 *
 * @param mostEvents how many the asker has room for. If more are within reach, it is given none
 */
public record Question(
    Kind kind,
    String specJson,
    @Nullable Focus focus,
    Reach reach,
    int mostEvents,
    @Nullable Tweak tweak) {
  public Question(Kind kind, String specJson, @Nullable Focus focus, Reach reach, int mostEvents) {
    this(kind, specJson, focus, reach, mostEvents, null);
  }

  /** Each kind fills in the part of the {@link Inspection} that has its name. */
  public enum Kind {
    VERDICT,
    PLAN,
    /** The events within reach of the focus. No trial runs. */
    EVENTS,
    DOSSIER,
    /** A spec whose events are all like the focus's. No trial runs. */
    LOOKALIKES,
    /** The same trial, with its events as recorded lines. */
    SAVED,
    /** What this runner's instrumented classes have reached, after one more trial. */
    PROBES,
    /** The spec with each mutant of its formulas and queries. No trial runs. */
    MUTANTS,
    /** What the team's code ran, with one change. Given a focus, it has the dossier too. */
    TRACE
  }

  public static Question of(Kind kind, Spec spec, @Nullable Focus focus, Reach reach) {
    return new Question(kind, SpecJson.write(spec), focus, reach, Integer.MAX_VALUE);
  }

  public Question withRoomFor(int events) {
    return new Question(kind, specJson, focus, reach, events, tweak);
  }

  public Question with(Tweak change) {
    return new Question(kind, specJson, focus, reach, mostEvents, change);
  }
}
