package dev.tidemark.workload.aim;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.workload.probe.Place;
import dev.tidemark.workload.probe.ProbingLoader;
import dev.tidemark.workload.probe.Sight;
import dev.tidemark.workload.probe.Watcher;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs a copy of a user's model on a key's history, and sees what it compares and rounds. */
final class Rehearsal implements SequentialModel.Context {
  /** Of timers in a row. More are periodic. */
  private static final int MOST_TIMERS = 16;

  private static final BinaryOperator<Look> NEARER =
      BinaryOperator.minBy(
          Comparator.<Look>comparingDouble(look -> Math.abs(look.gap()))
              .thenComparingDouble(Look::gap));

  /**
   * One call of the model.
   *
   * @param records how many it has been given by then
   * @param timer null if the call is for the last of those
   * @param isTheEnd whether it is {@code onEnd}
   */
  record Call(KeyHistory history, int records, @Nullable Long timer, boolean isTheEnd) {
    static Call lastOf(KeyHistory history) {
      return new Call(history, history.records().size(), Long.MAX_VALUE, true);
    }
  }

  /**
   * One site in one call. If the call passes it often, this is where it was nearest its boundary.
   *
   * @param afterAll whether the call is due only since the history has no more records
   */
  record Look(Call call, Sight sight, boolean afterAll) {
    double gap() {
      return sight.gap();
    }
  }

  final ProbingLoader copies;
  private final boolean hasAnEnd;
  private final Drafts drafts;
  private final long disorderMillis;
  private NavigableSet<Long> timers = new TreeSet<>();
  private String key = "";
  private long time;
  private long watermark;

  private boolean afterAll;

  private Rehearsal(boolean hasAnEnd, ProbingLoader copies, Drafts drafts) {
    this.hasAnEnd = hasAnEnd;
    this.copies = copies;
    this.drafts = drafts;
    disorderMillis = drafts.events.inputs().get(0).disorderMillis();
  }

  static Rehearsal of(
      ProbingLoader.Shown shown, Modelled model, ClassLoader userCode, Drafts drafts) {
    return new Rehearsal(model.ends(), new ProbingLoader(model.type(), userCode, shown), drafts);
  }

  void show(KeyHistory history, Watcher watcher) {
    play(
        Call.lastOf(history),
        (call, body) -> {
          copies.showTo(watcher);
          body.run();
        });
  }

  /** Gives each site of each call. */
  void survey(KeyHistory history, BiConsumer<Place, Look> action) {
    play(Call.lastOf(history), (call, body) -> watch(call, body).forEach(action));
  }

  /** By their places in the code. There are none if the model throws. */
  Map<Place, Look> looksIn(Call wanted) {
    Map<Place, Look> found = new TreeMap<>();
    boolean ends =
        play(
            wanted,
            (call, body) -> {
              if (call.records == wanted.records
                  && Objects.equals(call.timer, wanted.timer)
                  && call.isTheEnd == wanted.isTheEnd) {
                found.putAll(watch(call, body));
              } else {
                body.run();
              }
            });
    return ends ? found : Map.of();
  }

  private Map<Place, Look> watch(Call call, Runnable body) {
    Map<Place, Look> looks = new LinkedHashMap<>();
    copies.showTo((place, sight) -> looks.merge(place, new Look(call, sight, afterAll), NEARER));
    body.run();
    copies.showTo(null);
    return looks;
  }

  private boolean play(Call last, BiConsumer<Call, Runnable> caller) {
    drafts.work += last.records;

    watermark = Long.MIN_VALUE;
    afterAll = false;
    copies.showTo(null);
    timers.clear();
    Map<String, NavigableSet<Long>> timersByKey = new HashMap<>();
    try {
      SequentialModel model = copies.newModel();
      for (int count = 1; count <= last.records; count++) {
        KeyHistory.Given given = last.history.records().get(count - 1);
        Node record = given.record().fresh();
        if (record.values == null || !record.passes) {
          return false;
        }
        key = last.history.keyOf(given, drafts.events);
        boolean ofAllKeys = last.history.key() == null;
        if (ofAllKeys) {
          timers = timersByKey.computeIfAbsent(key, first -> new TreeSet<>());
          catchUp(model);
        }
        var view = drafts.events.view(given.feed().layout(), record.values, given.event());
        time = record.time;
        caller.accept(
            new Call(last.history, count, null, false),
            () -> model.onEvent(given.feed().name(), view, this));
        // The events of other keys move the watermark until this key's next one is sent.
        List<KeyHistory.Given> all = last.history.records();
        long next = count < all.size() ? all.get(count).sentAt() : record.time;
        long reached = Math.max(watermark, Math.max(record.time, next) - disorderMillis - 1);
        if (ofAllKeys) {
          watermark = reached;
          continue;
        }
        long until = count == last.records && last.timer != null ? last.timer : reached;
        for (int i = 0; i < MOST_TIMERS && !timers.isEmpty() && timers.first() <= until; i++) {
          time = timers.first();
          timers.remove(time);
          watermark = time;
          afterAll = time > reached;
          drafts.work++;
          caller.accept(new Call(last.history, count, time, false), () -> model.onTimer(this));
        }
        watermark = reached;
      }
      if (last.isTheEnd && hasAnEnd) {
        afterAll = true;
        caller.accept(last, () -> model.onEnd(this));
      }
      return true;
    } catch (ReflectiveOperationException
        | RuntimeException
        | AssertionError
        | LinkageError leftToTheTrial) {
      return false;
    }
  }

  /** Among all keys, the timers of each fire unwatched, just before its next event. */
  private void catchUp(SequentialModel model) {
    long reached = watermark;
    for (int i = 0; i < MOST_TIMERS && !timers.isEmpty() && timers.first() <= reached; i++) {
      time = timers.first();
      timers.remove(time);
      watermark = time;
      model.onTimer(this);
    }
    watermark = reached;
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
