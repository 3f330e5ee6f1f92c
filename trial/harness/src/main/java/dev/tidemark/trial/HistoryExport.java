package dev.tidemark.trial;

import dev.tidemark.taps.OperatorTap;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Step;
import dev.tidemark.taps.TaskTap;
import dev.tidemark.taps.TaskView;
import dev.tidemark.taps.WatermarkDuty;
import dev.tidemark.taps.Witness;
import dev.tidemark.verdict.Names;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.EventRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes down what the judge is shown of each task, in its order, and passes it on. From these
 * lines a checker can compute every watermark and route by itself.
 */
final class HistoryExport implements Witness {
  private final Witness judge;
  private final List<String> inputs;
  private final Consumer<Map<String, Object>> lines;
  private final Consumer<Rows> uncommitted;
  private final List<TaskView> running = new ArrayList<>();

  HistoryExport(
      Witness judge,
      List<String> inputs,
      Consumer<Map<String, Object>> lines,
      Consumer<Rows> uncommitted) {
    this.judge = judge;
    this.inputs = inputs;
    this.lines = lines;
    this.uncommitted = uncommitted;
  }

  @Override
  public TaskTap taskStarted(TaskView task) {
    running.add(task);
    Task tap = new Task(task, judge.taskStarted(task));
    tap.write(
        "start",
        Map.of(
            "stage", task.stageName(),
            "roles", task.roles().stream().map(Names::of).sorted().toList(),
            "subtask", task.subtask(),
            "parallelism", task.parallelism(),
            "consumer", task.consumer(),
            "channelInputs", task.channelInputs()));
    return tap;
  }

  @Override
  public void checkpointCompleted(long checkpoint, int oldestUncommitted) {
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("step", checkpoint == Long.MAX_VALUE ? "end" : "checkpoint");
    if (checkpoint != Long.MAX_VALUE) {
      line.put("checkpoint", checkpoint);
    }
    lines.accept(line);
    judge.checkpointCompleted(checkpoint, oldestUncommitted);
  }

  @Override
  public @Nullable OperatorTap operators() {
    return judge.operators();
  }

  @Override
  public void rolledBack() {
    running.removeIf(TaskView::rolledBack);
    Map<String, Object> line = new LinkedHashMap<>(Map.of("step", "rollback"));
    if (!running.isEmpty()) {
      line.put("except", running.stream().map(TaskView::name).toList());
    }
    lines.accept(line);
    judge.rolledBack();
  }

  @Override
  public void committed(Rows rows) {
    judge.committed(rows);
  }

  @Override
  public void aborted(Rows rows) {
    judge.aborted(rows);
  }

  @Override
  public void neverCommitted(Rows rows) {
    uncommitted.accept(rows);
    judge.neverCommitted(rows);
  }

  /** It overrides every method of a tap, since a default would keep the call from the judge. */
  final class Task implements TaskTap {
    private final TaskView view;
    private final TaskTap next;

    private Task(TaskView view, TaskTap next) {
      this.view = view;
      this.next = next;
    }

    private void write(String step, Map<String, ?> details) {
      Map<String, Object> line = new LinkedHashMap<>();
      line.put("step", step);
      line.put("task", view.name());
      line.put("atMillis", view.nowMillis());
      line.putAll(new TreeMap<>(details));
      if (view.backpressuredMillis() > 0) {
        line.put("backpressuredMillis", view.backpressuredMillis());
      }
      if (view.pausedMillis() > 0) {
        line.put("pausedMillis", view.pausedMillis());
      }
      lines.accept(line);
    }

    @Override
    public @Nullable TaskTap asZombie() {
      return next.asZombie();
    }

    @Override
    public void opened(int input, int partition, int offset) {
      write("open", Map.of("input", inputs.get(input), "partition", partition, "offset", offset));
      next.opened(input, partition, offset);
    }

    @Override
    public void read(EventRun run, int from, int to) {
      long first = run.firstId + from;
      write(
          "read",
          Map.of(
              "input", inputs.get(EventIds.input(first)),
              "partition", EventIds.partition(first),
              "offset", EventIds.offset(first),
              "count", to - from));
      next.read(run, from, to);
    }

    @Override
    public void arrived(long lineage) {
      write("arrive", Map.of("lineages", List.of(Long.toString(lineage))));
      next.arrived(lineage);
    }

    @Override
    public void arrived(long[] lineages, int from, int to) {
      List<String> texts = Arrays.stream(lineages, from, to).mapToObj(Long::toString).toList();
      write("arrive", Map.of("lineages", texts));
      next.arrived(lineages, from, to);
    }

    @Override
    public void snapshot(long checkpoint) {
      write("snapshot", Map.of("checkpoint", checkpoint));
      next.snapshot(checkpoint);
    }

    @Override
    public void watermarkDuty(WatermarkDuty duty) {
      write("duty", Map.of("duty", Names.of(duty)));
      next.watermarkDuty(duty);
    }

    @Override
    public void staysWhileAllInputsAreIdle() {
      write("stays-while-idle", Map.of());
      next.staysWhileAllInputsAreIdle();
    }

    @Override
    public void takesPartnersFrom(int input) {
      next.takesPartnersFrom(input);
    }

    @Override
    public void mayRegainItsWatermark() {
      next.mayRegainItsWatermark();
    }

    @Override
    public void inherited(long watermark) {
      next.inherited(watermark);
    }

    @Override
    public void releasing(boolean held) {
      next.releasing(held);
    }

    @Override
    public void dropsBeforeItsAssigner() {
      write("drops-before-assigner", Map.of());
      next.dropsBeforeItsAssigner();
    }

    @Override
    public void reachedAssigner(long lineage) {
      write("at-assigner", Map.of("lineage", Long.toString(lineage)));
      next.reachedAssigner(lineage);
    }

    @Override
    public void stamped(long lineage, long timestamp) {
      next.stamped(lineage, timestamp);
    }

    @Override
    public void replaying(int oldSubtask) {
      write("replay", oldSubtask == FRESH ? Map.of() : Map.of("of", oldSubtask));
      next.replaying(oldSubtask);
    }

    @Override
    public void watermarkIn(int channel, long watermark) {
      write("watermark-in", Map.of("channel", channel, "watermark", watermark));
      next.watermarkIn(channel, watermark);
    }

    @Override
    public void idleIn(int channel, boolean idle) {
      write("idle-in", Map.of("channel", channel, "idle", idle));
      next.idleIn(channel, idle);
    }

    @Override
    public void watermarkOut(long watermark) {
      write("watermark-out", Map.of("watermark", watermark));
      next.watermarkOut(watermark);
    }

    @Override
    public void idleOut(boolean idle) {
      write("idle-out", Map.of("idle", idle));
      next.idleOut(idle);
    }

    @Override
    public void stepped(
        int stage, Step step, long lineage, long time, long key, @Nullable Object record) {
      write(
          "stage-" + Names.of(step),
          Map.of(
              "number",
              stage,
              "lineage",
              Long.toString(lineage),
              "time",
              time,
              "key",
              Long.toString(key)));
      next.stepped(stage, step, lineage, time, key, record);
    }

    @Override
    public void sentWhileIdle(long lineage) {
      write("sent-while-idle", Map.of("lineage", Long.toString(lineage)));
      next.sentWhileIdle(lineage);
    }
  }
}
