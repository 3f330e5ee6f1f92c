package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.claims.StepListener;
import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.model.LongRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Step;
import dev.tidemark.taps.TaskView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The steps that have survived, in pages that go to disk past the oracle's budget. From them, the
 * history before any restart can be played again.
 */
final class StepHistory {

  private static final Step[] STEPS = Step.values();
  private static final int READ = -1;
  private static final int PASSED = -2;
  private static final int WIDTH = 8;

  private final List<TaskView> tasks = new ArrayList<>();
  private final IdentityHashMap<TaskView, Integer> taskNumbers = new IdentityHashMap<>();
  private final LongRows entries;

  /** By restart, how many entries there were. */
  private final LongArrayList ends = new LongArrayList();

  StepHistory(Spill spill) {
    entries = new LongRows(WIDTH, spill);
  }

  /** Keeps the surviving steps on their way to a listener. */
  StepListener before(StepListener next) {
    return new Recorder(next);
  }

  void passed(int stage, long watermark) {
    entries.add(new long[] {PASSED, stage, 0, 0, 0, 0, watermark, 0});
  }

  void restarted() {
    ends.add(entries.size());
  }

  /** Plays from the start of the trial to the checkpoint that a restart went back to. */
  void playBefore(int restart, GraphRun run) {
    Seen seen = new Seen();
    entries.forEach(ends.getLong(restart), entry -> play(entry, seen, run));
  }

  private void play(long[] entry, Seen seen, GraphRun run) {
    if (entry[0] == PASSED) {
      run.rule((int) entry[1]).passed(entry[6]);
    } else if (entry[0] == READ) {
      run.read(tasks.get((int) entry[2]), entry[3], (int) entry[4]);
    } else {
      seen.step = STEPS[(int) entry[0]];
      seen.stage = (int) entry[1];
      seen.lineage = entry[3];
      seen.time = entry[4];
      seen.key = entry[5];
      seen.watermark = entry[6];
      seen.passed = entry[7];
      run.stepped(tasks.get((int) entry[2]), seen);
    }
  }

  private int numberOf(TaskView task) {
    return taskNumbers.computeIfAbsent(
        task,
        first -> {
          tasks.add(task);
          return tasks.size() - 1;
        });
  }

  private final class Recorder implements StepListener {
    private final StepListener next;

    Recorder(StepListener next) {
      this.next = next;
    }

    @Override
    public void foresee(Seen[] steps, int count) {
      next.foresee(steps, count);
    }

    @Override
    public void read(TaskView task, long firstId, int count) {
      entries.add(new long[] {READ, 0, numberOf(task), firstId, count, 0, 0, 0});
      next.read(task, firstId, count);
    }

    @Override
    public void stepped(TaskView task, Seen seen) {
      entries.add(
          new long[] {
            seen.step.ordinal(),
            seen.stage,
            numberOf(task),
            seen.lineage,
            seen.time,
            seen.key,
            seen.watermark,
            seen.passed
          });
      next.stepped(task, seen);
    }

    @Override
    public void showed(int stage, int field, long value) {
      next.showed(stage, field, value);
    }
  }
}
