package dev.tidemark.workload.code;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.OpaqueField;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.text.Nearest;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.format.Copies;
import dev.tidemark.workload.format.ExpectedRows;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the user's sequential model: shows it events, keeps its timers, and flattens its rows. */
public final class UserModel {
  /** The model threw, so it is unknown what is right. */
  public static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Broken(String message, @Nullable Throwable cause) {
      super(message, cause);
    }
  }

  /** Says of a key's next timer that it waits though it is due, or fires though it is not. */
  public interface Reversal {
    boolean applies(long key, long timer, long setAtWatermark);
  }

  private static final int MAX_TIMERS_IN_A_ROW = 1_000_000;

  /** So many are periodic. They end here too if the job's own have ended sooner, by mistake. */
  private static final int MOST_TIMERS_BEYOND_THE_HORIZON = 1_000;

  private final Contract contract;
  private final Workload workload;
  private final Supplier<SequentialModel> instances;
  private final UnaryOperator<SequentialModel> watched;
  private final List<String> inputNames;
  private final List<String> outputNames;
  private final Map<String, ExpectedRows> expected = new HashMap<>();
  private final List<NamedValues> views = new ArrayList<>();

  private @Nullable ModelTimers ofFirstRun;

  public UserModel(
      Contract contract,
      Workload workload,
      Texts texts,
      Supplier<SequentialModel> instances,
      UnaryOperator<SequentialModel> watched) {
    this.watched = watched;
    this.contract = contract;
    this.workload = workload;
    this.instances = instances;
    inputNames = List.copyOf(contract.inputs().keySet());
    outputNames = List.copyOf(contract.outputs().keySet());
    for (Contract.Input input : contract.inputs().values()) {
      NamedValues view = new NamedValues(texts);
      view.add(workload.opaqueFields(views.size()));
      for (int slot = 0; slot < input.fields().size(); slot++) {
        view.add(input.fields().get(slot).name(), slot, input.fields().get(slot).type(), false);
      }
      views.add(view);
    }
  }

  /**
   * Starts a new instance, whose flat rows go to a listener with the index of their output.
   *
   * @param timersStopAfter a timer that is later than this sets no other
   */
  public Run start(long timersStopAfter, ObjIntConsumer<Map<String, Object>> rows) {
    return new Run(instances.get(), ofFirstRun == null, timersStopAfter, rows);
  }

  /** Of the first pass that reached the end of the input. */
  public ModelTimers timers() {
    return ofFirstRun == null ? new ModelTimers() : ofFirstRun;
  }

  private ExpectedRows expectedRowsOf(Contract.Output output) {
    return new ExpectedRows(
        output, new Copies(contract, output, OpaqueField.copiedUnderModel(contract, output)));
  }

  /** One pass over the arrivals. */
  public final class Run implements SequentialModel.Context {
    private final SequentialModel instance;
    private final SpecCalls calls = SpecCalls.ofThisThread();

    private final SequentialModel model;

    /** Later passes try orders that the job may not have had. */
    private final boolean isFirst;

    private final ObjIntConsumer<Map<String, Object>> rows;

    private final Long2ObjectMap<ModelKey> keys = new Long2ObjectOpenHashMap<>();

    private final ModelTimers lengths = new ModelTimers();
    private final long timersStopAfter;
    private boolean lastTimer;
    private boolean inTimer;
    private ModelKey key = new ModelKey(0, 0);
    private long time;
    private long watermark;
    private int emitted;

    /** Keeps the compiler from dropping the reads. */
    int touched;

    private final List<Runnable> pending = new ArrayList<>();

    private Run(
        SequentialModel instance,
        boolean isFirst,
        long timersStopAfter,
        ObjIntConsumer<Map<String, Object>> rows) {
      this.instance = instance;
      this.isFirst = isFirst;
      this.timersStopAfter = timersStopAfter;
      this.rows = rows;
      model = calls.around(isFirst ? watched.apply(instance) : instance);
    }

    /**
     * Another pass that goes on from here, with a copy of the model and of its timers. Null if the
     * model holds what cannot be copied.
     */
    public @Nullable Run branch(ObjIntConsumer<Map<String, Object>> itsRows) {
      if (!(calls.<@Nullable Object>get(() -> StateCopy.of(instance))
          instanceof SequentialModel copy)) {
        return null;
      }
      Run branch = new Run(copy, false, timersStopAfter, itsRows);
      keys.values().forEach(each -> branch.keys.put(each.id, each.copy()));
      return branch;
    }

    /** Touches what is kept of some keys, so that their cache misses overlap. */
    public void readAhead(int[] ids, int from, int to) {
      for (int at = from; at < to; at++) {
        ModelKey own = keys.get(ids[at]);
        touched += own == null || own.text == null ? 0 : own.text.hashCode();
      }
    }

    public void arrive(Event event, long met, Reversal reversal) {
      ModelKey own = keys.get(event.key);
      if (own == null) {
        own = new ModelKey(event.key, keys.size());
        keys.put(event.key, own);
      }
      fireTimers(own, met, reversal);
      lengths.eventArrives(event.time, met);
      key = own;
      time = event.time;
      watermark = met;
      int input = EventIds.input(event.id);
      views.get(input).show(event);
      if (event.deletes) {
        call(() -> model.onDelete(inputNames.get(input), views.get(input), this));
      } else {
        call(() -> model.onEvent(inputNames.get(input), views.get(input), this));
      }
    }

    /** Fires what a watermark makes due for the key of the last event. */
    public void fireTimersOfLastKey(long reached) {
      fireTimers(key, reached, (owner, timer, setAt) -> false);
    }

    /** Fires what a watermark makes due, key by key. */
    public void fireTimersOfAllKeys(long reached, Reversal reversal) {
      keys.values().stream()
          .filter(each -> each.hasTimer() && each.firstTimer() <= reached)
          .sorted(Comparator.comparingLong(each -> each.id))
          .forEach(each -> fireTimers(each, reached, reversal));
    }

    public void end(Reversal reversal) {
      fireTimersOfAllKeys(Long.MAX_VALUE, reversal);
      call(() -> model.onEnd(this));
      ofFirstRun = isFirst && ofFirstRun == null ? lengths : ofFirstRun;
    }

    /** Rows are passed on afterwards, so that only the model's own exceptions are blamed on it. */
    private void call(Runnable step) {
      try {
        step.run();
      } catch (TooManyRowsException ourLimit) {
        throw ourLimit;
      } catch (RuntimeException | AssertionError thrown) {
        String place =
            Arrays.stream(thrown.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith(instance.getClass().getName()))
                .findFirst()
                .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
                .orElse("");
        throw new Broken("the model " + contract.model() + " threw " + thrown + place, thrown);
      }
      pending.forEach(Runnable::run);
      pending.clear();
    }

    /** As in Flink, a timer that is set in the past waits for the watermark to move. */
    private void fireTimers(ModelKey owner, long reached, Reversal reversal) {
      for (int fired = 0, beyond = 0; owner.hasTimer(); fired++) {
        boolean waits =
            owner.firstTimer() > reached || (owner.firstSetAt() >= reached && fired == 0);
        if (waits != reversal.applies(owner.id, owner.firstTimer(), owner.firstSetAt())) {
          return;
        }
        if (fired == MAX_TIMERS_IN_A_ROW) {
          throw new Broken(
              "the timers of the model " + contract.model() + " keep setting timers, and never end",
              null);
        }
        key = owner;
        time = owner.takeFirstTimer();
        watermark = time;
        boolean spared = workload.followsFarAheadEvent(time);
        beyond += time > workload.horizon() && !spared ? 1 : 0;
        lastTimer = !spared && (time > timersStopAfter || beyond > MOST_TIMERS_BEYOND_THE_HORIZON);
        inTimer = true;
        call(() -> model.onTimer(this));
        inTimer = false;
        lastTimer = false;
      }
    }

    /** Of the key in hand. Keys are numbered from 0 as they come. */
    public int keyNumber() {
      return key.number;
    }

    /** Whether the rows that are being passed on are those of a timer. */
    public boolean inTimer() {
      return inTimer;
    }

    /** Whether the rows can depend on watermarks at all. */
    public boolean usedWatermarks() {
      return lengths.usesEventTime();
    }

    @Override
    public void emit(String output, Map<String, ?> row) {
      Contract.Output terms = contract.outputs().get(output);
      if (terms == null) {
        throw new IllegalArgumentException(Nearest.unknown("output", output, outputNames));
      }
      TooManyRowsException.check(++emitted, "the model");
      calls.modelEmits();
      if (terms.holds() == Contract.Holds.RESULTS) {
        Map<String, Object> flat =
            expected.computeIfAbsent(output, name -> expectedRowsOf(terms)).flat(row);
        pending.add(() -> rows.accept(flat, outputNames.indexOf(output)));
      }
    }

    @Override
    public String key() {
      if (key.text == null) {
        key.text = workload.keyText(key.id);
      }
      return key.text;
    }

    @Override
    public long time() {
      return time;
    }

    @Override
    public long watermark() {
      lengths.watermarkIsRead();
      return watermark;
    }

    @Override
    public void setTimer(long at) {
      if (!lastTimer) {
        key.setTimer(at, watermark);
        lengths.oneIsSet(key.id, at, Math.max(time, watermark));
      }
    }

    @Override
    public void deleteTimer(long at) {
      key.deleteTimer(at);
      lengths.oneIsDeleted(key.id, at);
    }
  }
}
