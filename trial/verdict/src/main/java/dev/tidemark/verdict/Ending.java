package dev.tidemark.verdict;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;

/**
 * How a trial ended.
 *
 * @param reason the same for people, with its details. No decision is taken by it.
 */
public record Ending(Kind kind, String reason) {
  public static final Ending FINISHED = new Ending(Kind.FINISHED, "");

  /** This ending, unless it leaves nothing to say and the other does. */
  public Ending or(Kind other, @Nullable String why) {
    return kind == Kind.FINISHED && why != null ? new Ending(other, why) : this;
  }

  private enum Reach {
    /** The job read all its input. */
    END,
    /** It did not, and every execution of the seed stops at the same step. */
    SAME_STEP,
    /** Where it stops depends on the machine. */
    ANY_STEP
  }

  /** Only a trial that is {@link #FINISHED} can pass. */
  public enum Kind {
    /** All input was read, the final checkpoint completed, and every task was told. */
    FINISHED(Reach.END),
    /** As finished, but a transaction with surviving rows was neither committed nor aborted. */
    UNRESOLVED(Reach.END),
    /** As finished, but the oracle cannot tell whether some rows are right. */
    UNDECIDED(Reach.END),
    /** As finished, but a hazard applies that is neither simulated nor assumed. */
    UNASSUMED(Reach.END),
    /** The pipeline throws on every restart. */
    CRASH_LOOP(Reach.SAME_STEP),
    /** A task failed, and the job's restart strategy gave up. */
    NOT_RESTARTED(Reach.SAME_STEP),
    /** A task waits for what can never come, such as a lock that only it could release. */
    DEADLOCK(Reach.SAME_STEP),
    /** The budget of steps or of simulated time ran out. */
    OUT_OF_BUDGET(Reach.SAME_STEP),
    /** The pipeline did something that cannot be replayed. */
    REFUSED(Reach.SAME_STEP),
    /** The engine could not go on with the job, or the harness threw. */
    BROKE_DOWN(Reach.SAME_STEP),
    /** The heap ran out, which may leave the JVM broken. For 0.4.0, the heap or the stack. */
    EXHAUSTED(Reach.ANY_STEP),
    /** The stack ran out, which may leave the JVM broken too. */
    STACK_OVERFLOW(Reach.ANY_STEP),
    /** The watchdog stopped the trial, or its JVM died. */
    STOPPED(Reach.ANY_STEP),
    /** It was executed twice in one process, with different traces: a determinism alarm. */
    DIVERGED(Reach.ANY_STEP);

    private final Reach reach;

    Kind(Reach reach) {
      this.reach = reach;
    }

    public boolean ranToEnd() {
      return reach == Reach.END;
    }

    /** Whether another execution of the seed must have the same digests. */
    public boolean repeatable() {
      return reach != Reach.ANY_STEP;
    }

    @JsonCreator
    static @Nullable Kind named(String name) {
      return Names.find(Kind.class, name);
    }

    @JsonValue
    @Override
    public String toString() {
      return Names.of(this);
    }
  }
}
