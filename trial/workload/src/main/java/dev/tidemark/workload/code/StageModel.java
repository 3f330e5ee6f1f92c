package dev.tidemark.workload.code;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.StageCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls the user's model of one stage, and keeps its timers. A restart resets the static fields of
 * all the user's code. So unless the model is {@link SelfContained}, a new instance is then given
 * every call again.
 */
public final class StageModel implements SequentialModel.Context {
  /** One key's timers, and its unpaired records. */
  public static final class Key extends TimedKey {
    public final int number;
    public final String text;

    /** The caller's note of when it last gave the key a record. */
    public int lastGiven;

    /** The caller's note of the operator's last timer for the key. */
    public long lastFired = Long.MIN_VALUE;

    /** Among the trial's texts, once the model has emitted it. */
    long textNumber = Texts.UNKNOWN;

    /** The highest time or watermark of its calls so far. */
    private long reached = Long.MIN_VALUE;

    private @Nullable Emitted oldest;
    private @Nullable Emitted newest;

    public Key(int number, String text) {
      this.number = number;
      this.text = text;
    }

    public boolean hasEmitted() {
      return oldest != null;
    }

    /** Removes the oldest of its records. */
    public @Nullable Emitted takeEmitted() {
      Emitted taken = oldest;
      oldest = taken == null ? null : taken.next;
      newest = oldest == null ? null : newest;
      return taken;
    }

    /** From the oldest on. */
    public List<Emitted> emitted() {
      List<Emitted> all = new ArrayList<>();
      for (Emitted each = oldest; each != null; each = each.next) {
        all.add(each);
      }
      return all;
    }

    private void add(Emitted record) {
      if (newest == null) {
        oldest = record;
      } else {
        newest.next = record;
      }
      newest = record;
    }
  }

  /** A record that the model has emitted. */
  public static final class Emitted {
    public final long time;
    public final long[] values;
    public final boolean ofATimer;

    /** Its key's {@link Key#lastGiven} at the time. */
    public final int since;

    /**
     * If a timer gave it, the event time by which a job can emit it, though it sorts its events
     * first.
     */
    public final long dueTime;

    private @Nullable Emitted next;

    private Emitted(Call cause, long[] values) {
      this.values = values;
      time = cause.time;
      ofATimer = cause.values == null;
      since = cause.key.lastGiven;
      dueTime = cause.key.reached;
    }
  }

  /**
   * A timer's has no values.
   *
   * @param source the place of the record's stream among those that the stage reads
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Call(Key key, int source, long time, long watermark, long @Nullable [] values) {}

  /** Keeps the calls, in order. */
  public interface History {
    void add(Call call);

    void forEach(Consumer<Call> action);
  }

  private static final int MAX_TIMERS_IN_A_ROW = 1_000_000;
  private static final int MAX_TIMERS_AHEAD = 10_000;

  private final Layout emits;
  private final EmittedFields fields;
  private final Stage stage;
  private final String type;
  private final StageValues values;
  private final Consumer<String> onBreak;
  private final Function<long[], Values> viewer;
  private final History calls;
  private final boolean isTheFirst;
  private final ModelTimers lengths = new ModelTimers();
  private @Nullable SequentialModel instance;
  private Call inHand = new Call(new Key(-1, ""), 0, 0, 0, null);

  /** Unknown until the first restart. */
  private @Nullable Boolean outlivesRestarts;

  private boolean repeating;
  private boolean broken;
  private boolean usesWatermarks;
  private LongPredicate timerStops = time -> false;

  /**
   * @param onBreak is told why, if the model cannot go on
   */
  public StageModel(StageCode code, StageValues values, History calls, Consumer<String> onBreak) {
    this.calls = calls;
    this.values = values;
    this.onBreak = onBreak;
    stage = code.stage();
    Stage.Model model = Objects.requireNonNull(stage.model());
    type = model.type();
    emits = model.layout(stage.name());
    fields = values.reader(emits);
    viewer = values.viewer(code.incoming());
    isTheFirst = values.modelTimers.putIfAbsent(stage.name(), lengths) == null;
  }

  public Map<String, Object> describe(Emitted record) {
    return values.describe(emits, record.values);
  }

  public void arrive(Key key, int source, long time, long[] record, long watermark) {
    lengths.eventArrives(time, watermark);
    call(new Call(key, source, time, watermark, record));
  }

  /**
   * Fires the timers up to a watermark. As in Flink, one that was set in the past waits for the
   * watermark to move.
   *
   * @param moved whether it is known to have moved since any was set
   */
  public void fireTimers(Key key, long watermark, boolean moved) {
    for (int fired = 0; key.hasTimer() && key.firstTimer() <= watermark && !broken; fired++) {
      if (key.firstSetAt() >= watermark && fired == 0 && !moved) {
        return;
      }
      if (fired == MAX_TIMERS_IN_A_ROW) {
        giveUp("keeps setting timers, and never ends");
        return;
      }
      long time = key.takeFirstTimer();
      call(new Call(key, 0, time, time, null));
    }
  }

  /** Fires one timer after the other, up to a watermark, until the key has a record to pair. */
  public void fireUntilItEmits(Key key, long watermark) {
    for (int fired = 0;
        fired < MAX_TIMERS_AHEAD
            && !key.hasEmitted()
            && key.hasTimer()
            && key.firstTimer() <= watermark
            && !broken;
        fired++) {
      fireTimers(key, key.firstTimer(), true);
    }
  }

  /** From now on a timer that is later than this sets no other, as the job's do not. */
  public void stopTimersAfter(long time, LongPredicate unless) {
    timerStops = own -> own > time && !unless.test(own);
  }

  /** Whether it has asked for a watermark, or set a timer. */
  public boolean usesWatermarks() {
    return usesWatermarks;
  }

  public void restarted() {
    if (instance != null && outlivesRestarts == null) {
      outlivesRestarts = values.outlivesRestarts(type);
    }
    instance = Boolean.TRUE.equals(outlivesRestarts) ? instance : null;
  }

  private void call(Call call) {
    if (broken) {
      return;
    }
    SequentialModel model = instance == null ? values.model(type, isTheFirst) : instance;
    try {
      repeating = instance == null;
      if (repeating) {
        calls.forEach(earlier -> make(model, earlier));
      }
      repeating = false;
      instance = model;
      calls.add(call);
      call.key.reached = Math.max(call.key.reached, Math.max(call.time, call.watermark));
      make(model, call);
    } catch (RuntimeException | AssertionError thrown) {
      giveUp("threw " + thrown);
    }
  }

  private void make(SequentialModel model, Call call) {
    inHand = call;
    if (call.values == null) {
      model.onTimer(this);
    } else {
      model.onEvent(stage.from().get(call.source), viewer.apply(call.values), this);
    }
  }

  private void giveUp(String what) {
    broken = true;
    onBreak.accept("the model " + type + " of stage '" + stage.name() + "' " + what);
  }

  @Override
  public void emit(String output, Map<String, ?> row) {
    if (!output.equals(stage.name())) {
      throw new IllegalArgumentException(
          "it emits to '" + stage.name() + "', not '" + output + "'");
    }
    if (!repeating) {
      inHand.key.add(new Emitted(inHand, fields.record(row, inHand.key)));
    }
  }

  @Override
  public String key() {
    return inHand.key.text;
  }

  @Override
  public long time() {
    return inHand.time;
  }

  @Override
  public long watermark() {
    usesWatermarks = true;
    lengths.watermarkIsRead();
    return inHand.watermark;
  }

  @Override
  public void setTimer(long time) {
    usesWatermarks = true;
    boolean lastTimer = inHand.values == null && timerStops.test(inHand.time);
    if (!repeating && !lastTimer) {
      inHand.key.setTimer(time, inHand.watermark);
      lengths.oneIsSet(inHand.key.number, time, inHand.key.reached);
    }
  }

  @Override
  public void deleteTimer(long time) {
    if (!repeating) {
      inHand.key.deleteTimer(time);
      lengths.oneIsDeleted(inHand.key.number, time);
    }
  }
}
