package dev.tidemark.oracle.claims;

import dev.tidemark.taps.TaskView;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The watermarks that tasks had been sent by each checkpoint. It judges none of them. */
public final class SentWatermarks {
  private final List<Task> tasks = new ArrayList<>();

  /** One task in one attempt. */
  public static final class Task {
    private final TaskView view;
    private final InputWatermark input;
    private final NavigableMap<Long, Long> bySnapshot = new TreeMap<>();
    private boolean waits;

    private Task(TaskView view) {
      this.view = view;
      input = new InputWatermark(view.channelInputs());
      waits = view.channelInputs().length > 0;
    }

    /** Says that no row waits in it for the watermark of its inputs. */
    public void discardsThem() {
      waits = false;
    }

    public void staysWhileIdle() {
      input.stayWhileIdle();
    }

    public void onWatermark(int channel, long claimed) {
      input.onWatermark(channel, claimed);
    }

    public void onIdle(int channel, boolean idle) {
      input.onIdle(channel, idle);
    }

    public long watermark() {
      return input.watermark();
    }

    public void onSnapshot(long checkpoint) {
      bySnapshot.put(checkpoint, input.watermark());
    }
  }

  public Task taskStarted(TaskView view) {
    tasks.add(new Task(view));
    return tasks.get(tasks.size() - 1);
  }

  public void forgetTasks() {
    tasks.clear();
  }

  public void rolledBack() {
    tasks.removeIf(task -> task.view.rolledBack());
  }

  /** As {@link CheckpointWatermarks#passed}. */
  public long passedAt(long checkpoint) {
    tasks.forEach(task -> task.bySnapshot.headMap(checkpoint, false).clear());
    return tasks.stream()
        .filter(task -> task.waits)
        .mapToLong(task -> task.bySnapshot.getOrDefault(checkpoint, Long.MIN_VALUE))
        .min()
        .orElse(Long.MIN_VALUE);
  }
}
