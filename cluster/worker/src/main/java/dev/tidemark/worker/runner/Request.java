package dev.tidemark.worker.runner;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.explain.evidence.Question;
import dev.tidemark.sim.spi.JobSketch;
import java.util.List;

/**
 * What a supervisor asks of its runner. Only {@link Pause}, {@link Filled}, {@link Cancel} and
 * {@link Stop} may follow an unanswered request.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Request.Sketch.class),
  @JsonSubTypes.Type(Request.Survey.class),
  @JsonSubTypes.Type(Request.Open.class),
  @JsonSubTypes.Type(Request.Rehearse.class),
  @JsonSubTypes.Type(Request.Run.class),
  @JsonSubTypes.Type(Request.Keep.class),
  @JsonSubTypes.Type(Request.Inspect.class),
  @JsonSubTypes.Type(Request.WarmUp.class),
  @JsonSubTypes.Type(Request.Pause.class),
  @JsonSubTypes.Type(Request.Filled.class),
  @JsonSubTypes.Type(Request.Cancel.class),
  @JsonSubTypes.Type(Request.Stop.class)
})
public sealed interface Request {

  /** Read the job's graph, for a starter spec. */
  record Sketch(Subject subject, List<JobSketch.Sample> samples) implements Request {}

  /** Find the hazards that apply to the job, by running one trial. */
  record Survey(Subject subject, long seed) implements Request {}

  /** Load and check the pipeline. */
  record Open(Subject subject) implements Request {}

  /** Do what the first trial would begin with, whatever its seed. */
  record Rehearse(Subject subject) implements Request {}

  /** Run one trial. */
  record Run(Subject subject, long seed) implements Request {}

  /** Run one trial, and keep its trace, inputs and outputs in a folder. */
  record Keep(Subject subject, long seed, String folder) implements Request {}

  /** Look closely at one trial, or at a cut-down copy of it. */
  record Inspect(Subject subject, long seed, Question question) implements Request {}

  /** Run these until the next request comes. It has no answer. */
  record WarmUp(List<Job> jobs) implements Request {
    public record Job(Subject subject, int trials) {}
  }

  /** Hold a warm-up where it is, or go on with it. It has no answer. */
  record Pause(boolean holds) implements Request {}

  /** Go on: the entry is there now. */
  record Filled(Reply.Lacks lack) implements Request {}

  /** Give up the current trial, if it is of this seed, and stay fit for the next. */
  record Cancel(long seed) implements Request {}

  /** Say where the trial is, and end. */
  record Stop(String why) implements Request {}
}
