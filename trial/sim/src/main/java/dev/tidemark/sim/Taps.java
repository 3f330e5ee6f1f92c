package dev.tidemark.sim;

import static dev.tidemark.taps.Invariant.check;

import dev.tidemark.sim.spi.EngineTap;
import dev.tidemark.taps.OperatorTap;
import dev.tidemark.taps.Step;
import dev.tidemark.taps.Stretch;
import dev.tidemark.taps.TaskTap;
import dev.tidemark.taps.WatermarkDuty;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.workload.events.EventRun;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One task's line to the witness, and the stretches that its snapshots cut its history into. The
 * line goes dead when the task does. A zombie's goes on, into the history that is rolled back.
 *
 * <p>Reads and arrivals that follow each other are put off, and reported together. Every other
 * report gets its witness from {@link #witness()}, so none can overtake them.
 */
final class Taps implements EngineTap {
  private record Closed(long checkpoint, Stretch stretch) {}

  private final World world;
  private final String task;
  private final ArrayDeque<Closed> closed = new ArrayDeque<>();
  private Stretch stretch;
  private @Nullable TaskTap line;
  private boolean zombie;

  /** A run of events that were read, or an array of lineages that arrived. */
  private @Nullable Object unreported;

  private int unreportedFrom;
  private int unreportedTo;

  Taps(World world, String task) {
    this.world = world;
    this.task = task;
    this.stretch = new Stretch(task, world.checkpoints.completed());
  }

  void connect(TaskTap tap) {
    line = tap;
  }

  void becomeZombie() {
    flush();
    zombie = true;
    line = line == null ? null : line.asZombie();
  }

  void disconnect() {
    flush();
    line = null;
  }

  @Override
  public Stretch stretch() {
    return stretch;
  }

  @Override
  public @Nullable OperatorTap operators() {
    return world.witness.operators();
  }

  void checkpointCompleted(long checkpoint) {
    check(
        !rolledBack() && closed.stream().anyMatch(each -> each.checkpoint == checkpoint),
        "a checkpoint that completes has cut each task's history, which still stands",
        task);
    while (!closed.isEmpty() && closed.getFirst().checkpoint <= checkpoint) {
      Stretch covered = closed.removeFirst().stretch;
      covered.decide(Stretch.Fate.SURVIVED);
      world.retained.survived(covered);
    }
  }

  /** Decides all that no complete checkpoint covers, when the attempt is over. */
  void decideRest(Consumer<Stretch> decision) {
    closed.forEach(rest -> decision.accept(rest.stretch));
    closed.clear();
    decision.accept(stretch);
  }

  boolean rolledBack() {
    return stretch.fate() == Stretch.Fate.ROLLED_BACK;
  }

  void snapshot(long checkpoint) {
    TaskTap witness = witness();
    if (witness != null && !zombie) {
      witness.snapshot(checkpoint);
      stretch.end(checkpoint);
      closed.add(new Closed(checkpoint, stretch));
      stretch = new Stretch(task, world.checkpoints.completed());
    }
  }

  void opened(int input, int partition, int offset) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.opened(input, partition, offset);
    }
  }

  /** The task reads a record. Flush before the run is reused, and before time moves on. */
  void read(EventRun run, int index) {
    putOff(run, index, index + 1);
  }

  @Override
  public void arriving(long[] lineages, int from, int to) {
    putOff(lineages, from, to);
  }

  private void putOff(Object records, int from, int to) {
    if (records != unreported || from != unreportedTo) {
      flush();
      unreported = records;
      unreportedFrom = from;
    }
    unreportedTo = to;
  }

  @Override
  public void flush() {
    Object records = unreported;
    unreported = null;
    if (line != null && records instanceof EventRun run) {
      line.read(run, unreportedFrom, unreportedTo);
    } else if (line != null && records instanceof long[] lineages) {
      line.arrived(lineages, unreportedFrom, unreportedTo);
    }
  }

  private @Nullable TaskTap witness() {
    flush();
    return line;
  }

  @Override
  public void watermarkDuty(WatermarkDuty duty) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.watermarkDuty(duty);
    }
  }

  @Override
  public void takesPartnersFrom(int input) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.takesPartnersFrom(input);
    }
  }

  @Override
  public void mayRegainItsWatermark() {
    TaskTap witness = witness();
    if (witness != null) {
      witness.mayRegainItsWatermark();
    }
  }

  @Override
  public void staysWhileAllInputsAreIdle() {
    TaskTap witness = witness();
    if (witness != null) {
      witness.staysWhileAllInputsAreIdle();
    }
  }

  @Override
  public void inherited(long watermark) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.inherited(watermark);
    }
  }

  @Override
  public void arrived(long lineage) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.arrived(lineage);
    }
  }

  @Override
  public void dropsBeforeItsAssigner() {
    TaskTap witness = witness();
    if (witness != null) {
      witness.dropsBeforeItsAssigner();
    }
  }

  @Override
  public void reachedAssigner(long lineage) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.reachedAssigner(lineage);
    }
  }

  @Override
  public void stamped(long lineage, long timestamp) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.stamped(lineage, timestamp);
    }
  }

  @Override
  public void replaying(int oldSubtask) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.replaying(oldSubtask);
    }
    if (witness != null && !zombie) {
      world.coverage.add(RestoreCells.RECORDS_IN_FLIGHT);
    }
  }

  @Override
  public void releasing(boolean held) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.releasing(held);
    }
  }

  @Override
  public void watermarkIn(int channel, long watermark) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.watermarkIn(channel, watermark);
    }
  }

  @Override
  public void idleIn(int channel, boolean idle) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.idleIn(channel, idle);
    }
  }

  @Override
  public void watermarkOut(long watermark) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.watermarkOut(watermark);
    }
  }

  @Override
  public void idleOut(boolean idle) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.idleOut(idle);
    }
  }

  @Override
  public void stepped(
      int stage, Step step, long lineage, long time, long key, @Nullable Object record) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.stepped(stage, step, lineage, time, key, record);
    }
  }

  @Override
  public void sentWhileIdle(long lineage) {
    TaskTap witness = witness();
    if (witness != null) {
      witness.sentWhileIdle(lineage);
    }
  }
}
