package dev.tidemark.workload.aim;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.workload.probe.ProbingLoader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs a copy of a user's model on a key's history, and sees the sides of its comparisons. */
final class Rehearsal implements SequentialModel.Context {
  /** Of timers in a row. More are periodic. */
  private static final int MOST_TIMERS = 16;

  /**
   * One call of the model.
   *
   * @param records how many it has been given by then
   * @param timer null if the call is for the last of those
   */
  record Call(KeyHistory history, int records, @Nullable Long timer) {}

  /**
   * One comparison in one call. If the call makes it often, this is where its sides were nearest.
   *
   * @param gap its left side less its right one, which is 0 only if they are equal
   */
  record Look(Call call, double left, double right, double gap) {}

  private final ProbingLoader copies;
  private final Drafts drafts;
  private final long disorderMillis;
  private final NavigableSet<Long> timers = new TreeSet<>();
  private final NavigableMap<String, Look> looks = new TreeMap<>();
  private @Nullable Call watched;
  private String key = "";
  private long time;
  private long watermark;

  Rehearsal(String type, ClassLoader userCode, Drafts drafts) {
    this.drafts = drafts;
    disorderMillis = drafts.events.inputs().get(0).disorderMillis();
    copies = new ProbingLoader(type, userCode, this::see);
  }

  private void see(String place, double left, double right, double gap) {
    if (watched != null && Double.isFinite(gap)) {
      looks.merge(
          place,
          new Look(watched, left, right, gap),
          (one, other) -> Math.abs(other.gap) < Math.abs(one.gap) ? other : one);
    }
  }

  /** Gives each comparison of each call, with its place in the code. */
  void survey(KeyHistory history, BiConsumer<String, Look> action) {
    play(new Call(history, history.records().size(), Long.MAX_VALUE), any -> true, action);
  }

  /** By their places in the code. There are none if the model throws. */
  Map<String, Look> comparisonsIn(Call call) {
    Map<String, Look> found = new TreeMap<>();
    boolean ends =
        play(
            call,
            each -> each.records == call.records && Objects.equals(each.timer, call.timer),
            found::put);
    return ends ? found : Map.of();
  }

  private boolean play(Call last, Predicate<Call> wanted, BiConsumer<String, Look> action) {
    BiConsumer<Call, Runnable> caller =
        (call, body) -> {
          drafts.work++;
          looks.clear();
          watched = wanted.test(call) ? call : null;
          body.run();
          looks.forEach(action);
        };
    key = last.history.key();
    watermark = Long.MIN_VALUE;
    watched = null;
    timers.clear();
    try {
      SequentialModel model = copies.newModel();
      for (int count = 1; count <= last.records; count++) {
        KeyHistory.Given given = last.history.records().get(count - 1);
        Node record = given.record().fresh();
        if (record.values == null || !record.passes) {
          return false;
        }
        var view = drafts.events.view(given.feed().layout(), record.values, given.event());
        time = record.time;
        caller.accept(
            new Call(last.history, count, null),
            () -> model.onEvent(given.feed().name(), view, this));
        long reached = Math.max(watermark, record.time - disorderMillis - 1);
        long until = count == last.records && last.timer != null ? last.timer : reached;
        for (int i = 0; i < MOST_TIMERS && !timers.isEmpty() && timers.first() <= until; i++) {
          time = timers.first();
          timers.remove(time);
          watermark = time;
          caller.accept(new Call(last.history, count, time), () -> model.onTimer(this));
        }
        watermark = reached;
      }
      return true;
    } catch (ReflectiveOperationException
        | RuntimeException
        | AssertionError
        | LinkageError leftToTheTrial) {
      return false;
    }
  }

  @Override
  public void emit(String output, Map<String, ?> row) {}

  @Override
  public String key() {
    return key;
  }

  @Override
  public long time() {
    return time;
  }

  @Override
  public long watermark() {
    return watermark;
  }

  @Override
  public void setTimer(long at) {
    timers.add(at);
  }

  @Override
  public void deleteTimer(long at) {
    timers.remove(at);
  }
}
