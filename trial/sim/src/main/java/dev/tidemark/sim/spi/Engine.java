package dev.tidemark.sim.spi;

import dev.tidemark.taps.JobTimers;
import dev.tidemark.taps.OrderTap;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One trial's job. It lives through all restarts, so it may hold a model of an outside system. */
public interface Engine extends AutoCloseable {
  /** Whether a job can be stopped with a savepoint, to be resumed in another version. */
  enum Savepoints {
    NONE,
    POSSIBLE,
    /** No other version can start from its checkpoints. */
    REQUIRED
  }

  Dataflow dataflow();

  /** Of one version. A stage that two versions have in common has the same name in both. */
  default Dataflow dataflow(int consumer) {
    return dataflow();
  }

  default Savepoints savepoints() {
    return Savepoints.NONE;
  }

  /** What the version of the job with this number says of its own checkpoints and restarts. */
  default RecoverySettings recovery(int consumer) {
    return RecoverySettings.NONE;
  }

  /** Whether a task's failure may restart only the tasks that channels connect it to. */
  default boolean restartsRegions(int consumer) {
    return false;
  }

  /** Whether tasks of different consumer versions can run in one job. */
  boolean mixesConsumers();

  /**
   * Whether the user's static fields may be reset once a restart's tasks are made and before they
   * start. An engine that says so must use no object of the user's from before that moment.
   */
  default boolean losesStaticsOnRestart() {
    return false;
  }

  /**
   * Says that the job is submitted anew, from a checkpoint and by a new process. It is called only
   * if {@link #losesStaticsOnRestart}, just after static fields were reset.
   */
  default void resubmitted() {}

  /**
   * Makes the tasks of one start, in the order of stages and subtasks, without running the user's
   * code. They are all of the job's, or those of some regions.
   *
   * @param stored the checkpoint, by the stages and subtasks that took it; empty if there is none
   */
  List<SimTask> createTasks(List<TaskHost> hosts, List<List<Object>> stored);

  /** A checkpoint begins. No task has been asked for its barrier yet. */
  default void checkpointBegins(long checkpoint) {}

  /** A checkpoint is complete, or has been given up. No task has been told yet. */
  default void checkpointEnds(long checkpoint, boolean complete) {}

  /** Says that such a checkpoint may be restored long after later ones, and other restarts. */
  default void retain(List<List<Object>> stored) {}

  /** The operators whose state in such a checkpoint this version would silently drop. */
  default List<String> droppedState(int consumer, List<List<Object>> stored) {
    return List.of();
  }

  /** It is asked at an execution's first finding, and at its end. */
  default Sightings sightings(boolean ranToEnd) {
    return Sightings.NONE;
  }

  /** Asks it to carry each record's place to the sinks. It is called before the job starts. */
  default void showOrderTo(OrderTap tap) {}

  /** A live view. */
  default JobTimers timers() {
    return JobTimers.NONE;
  }

  /**
   * A live view of the lineage of every firing of a window, in any history. Null unless the engine
   * can see them, and was told to keep them.
   */
  default @Nullable LongPredicate firings() {
    return null;
  }

  /** The times from which the sources of a job that is only built would start to read. */
  default List<StartingTime> startingTimes() {
    return List.of();
  }

  /** The watermark guards of the commit's own release. */
  default List<Guard> guards() {
    return List.of();
  }

  /** The cells that say how this trial hosts the job, if seeds differ in that. */
  default List<String> coverage() {
    return List.of();
  }

  /**
   * Says what bears on this job's results. It is asked of a job that is only built, for {@code
   * check}, and again whenever a verdict is made.
   */
  default void report(Hazards hazards) {}

  @Override
  default void close() {}
}
