package dev.tidemark.flink.kafka.broker;

import dev.tidemark.determinism.runtime.Background;
import dev.tidemark.determinism.runtime.Clocks;
import dev.tidemark.flink.bind.RunningTask;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Kafka's own thread delivers records while the job waits for their callbacks, on a latch, a
 * monitor or in a loop of sleeps. A trial has no such thread, so the wait itself delivers as few as
 * may end it. One sleep after a send delivers none, or sleeping would pass for flushing.
 */
final class WaitingProducers implements Background {
  /** What a task has done since its producer's last record. */
  private static final class Waited {
    boolean slept;
    long millis;
  }

  private final Map<Connection, Waited> unanswered = new LinkedHashMap<>();

  void sent(Connection producer) {
    if (unanswered.isEmpty()) {
      Clocks.runInWaits(this);
    }
    unanswered.put(producer, new Waited());
  }

  void settled(Connection producer) {
    unanswered.remove(producer);
  }

  @Override
  public void callerSleeps() {
    for (Connection producer : ofCaller()) {
      Waited waited = unanswered.getOrDefault(producer, new Waited());
      if (waited.slept) {
        producer.answerAll();
      }
      waited.slept = true;
    }
  }

  @Override
  public boolean callerWaits(long millis, boolean waitsAgain) {
    boolean answered = false;
    for (Connection producer : ofCaller()) {
      Waited waited = unanswered.getOrDefault(producer, new Waited());
      waited.millis = Connection.after(waited.millis, millis);
      if (producer.answersWithin(waited.millis)) {
        if (waitsAgain) {
          producer.answerNewest();
          return true;
        }
        producer.answerAll();
        answered = true;
      }
    }
    return answered;
  }

  private List<Connection> ofCaller() {
    RunningTask task = RunningTask.currentOrNull();
    return unanswered.keySet().stream()
        .filter(producer -> task != null && producer.isOf(task.host()))
        .toList();
  }
}
