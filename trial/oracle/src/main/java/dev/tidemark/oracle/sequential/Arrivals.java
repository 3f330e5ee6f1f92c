package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.RouteListener;
import dev.tidemark.oracle.checks.EventSet;
import dev.tidemark.oracle.checks.Intake;
import dev.tidemark.oracle.claims.CheckpointWatermarks;
import dev.tidemark.oracle.claims.LostHistory;
import dev.tidemark.oracle.claims.OvertakenArrivals;
import dev.tidemark.oracle.claims.OvertakenEvents;
import dev.tidemark.oracle.claims.SurvivorListener;
import dev.tidemark.oracle.model.Inputs;
import dev.tidemark.oracle.model.LogOrder;
import dev.tidemark.oracle.model.PagedRows;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.TaskView;
import dev.tidemark.workload.code.UserModel;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.Workload;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events that reached the model's stage in the surviving history, in order, each with the
 * watermark that it met. They wait for the end of the trial, because a restart resets the static
 * fields of all the user's code, the model's too.
 */
final class Arrivals implements SurvivorListener {
  /**
   * @param passedMillis the watermark that every task had been sent by some complete checkpoint
   * @param highestMillis the highest that a task of the stage had at the restored one
   */
  private record Restore(long passedMillis, long highestMillis) {
    boolean leavesOpen(long timer, long setAt, long met) {
      boolean firedBefore = setAt < timer && timer <= passedMillis;
      return met <= highestMillis && timer <= highestMillis && !firedBefore;
    }
  }

  private static final int ID = 0;
  private static final int WATERMARK = 1;
  private static final int SUBTASK_AND_KEY = 2;

  private static final int READ_AHEAD = 64;

  final OvertakenArrivals overtaken = new OvertakenArrivals();

  /** Null in any history but the surviving one. */
  @Nullable OvertakenEvents excuses;

  private final Workload workload;
  private final Inputs inputs;
  private final Intake intake;
  final Spill spill;
  private final RouteListener listener;
  private final Event event;
  private final PagedRows rows;
  private final int[] keysAhead = new int[READ_AHEAD];

  /** Only of the surviving history: how many arrivals each checkpoint covers. */
  private final IntArrayList sizeByEpoch = IntArrayList.of(0);

  /** By the first arrival after each. */
  private final NavigableMap<Integer, Restore> restores = new TreeMap<>();

  private long passedMillis = Long.MIN_VALUE;
  private long highestMillis = Long.MIN_VALUE;
  private boolean anyLate;

  Arrivals(Inputs inputs, Intake intake, RouteListener listener, Spill spill) {
    workload = inputs.scenario.workload();
    rows = new PagedRows(SUBTASK_AND_KEY + 1, spill);
    this.inputs = inputs;
    this.intake = intake;
    this.spill = spill;
    this.listener = listener;
    event = intake.event;
    restores.put(0, new Restore(passedMillis, highestMillis));
  }

  @Override
  public void reachedWindow(TaskView task, long[] lineages, int from, int to, long watermark) {
    for (int next = from; next < to; next++) {
      reachedWindow(task, lineages[next], watermark);
    }
  }

  private void reachedWindow(TaskView task, long lineage, long watermark) {
    if (intake.admits(lineage, task)) {
      long id = event.id;
      anyLate |= event.time <= watermark;
      if (event.time <= watermark && excuses != null) {
        excuses
            .lossOf(id, watermark, task.name())
            .ifPresent(loss -> overtaken.add(rows.size(), event.key, event.time, loss));
      }
      add(id, (long) task.subtask() << Integer.SIZE | event.key, watermark);
      listener.routed(event, Route.TAKEN, task.name(), watermark);
    }
  }

  @Override
  public void read(TaskView task, int input, int partition, int from, int to) {
    intake.read(task, input, partition, from, to);
  }

  boolean survived() {
    return excuses != null;
  }

  boolean anyLate() {
    return anyLate;
  }

  /** A checkpoint has completed, and its arrivals are here. */
  void saved(CheckpointWatermarks marks) {
    passedMillis = Math.max(passedMillis, marks.passed());
    highestMillis = marks.windowHighest();
    sizeByEpoch.add(size());
  }

  void restored() {
    restores.put(rows.size(), new Restore(passedMillis, highestMillis));
  }

  /** Where a restart went back to. */
  final class Undone {
    /** How many arrivals the history that it undid shares with this one. */
    final int survivors = size();

    private final NavigableMap<Integer, Restore> restoresThen = new TreeMap<>(restores);

    /** The whole history that it undid, or null if some arrival there was no event. */
    @Nullable Arrivals whole(LostHistory lost) {
      return first(survivors, restoresThen).followedBy(lost);
    }

    /** The same without the arrivals that survived. */
    @Nullable Arrivals tail(LostHistory lost) {
      return first(0, restoresThen).followedBy(lost);
    }
  }

  /** Call it before it is {@link #restored}. */
  Undone undone() {
    return new Undone();
  }

  private @Nullable Arrivals followedBy(LostHistory lost) {
    int before = size();
    lost.forEachArrival(
        new SurvivorListener() {
          @Override
          public void reachedWindow(TaskView task, long[] lineages, int from, int to, long met) {
            for (int next = from; next < to; next++) {
              addIfAdmitted(inputs.eventOf(lineages[next]), met);
            }
          }
        });
    return IntStream.range(before, size()).anyMatch(place -> idAt(place) == Inputs.NO_EVENT)
        ? null
        : this;
  }

  private Arrivals first(int count, NavigableMap<Integer, Restore> theirRestores) {
    Arrivals copy = new Arrivals(inputs, intake, listener, spill);
    copy.restores.putAll(theirRestores);
    for (int place = 0; place < count; place++) {
      copy.add(idAt(place), keyAt(place), watermarkAt(place));
    }
    return copy;
  }

  /** This history, and then the events that it lacks as they came in another, if in time or not. */
  Arrivals continuedAs(Arrivals other, boolean withLateOnes) {
    Arrivals whole = first(size(), restores);
    EventSet had = new EventSet(inputs);
    IntStream.range(0, size()).forEach(place -> had.add(idAt(place)));
    for (int place = 0; place < other.size(); place++) {
      if (had.add(other.idAt(place)) && (withLateOnes || !other.isLate(place))) {
        whole.add(other.idAt(place), other.keyAt(place), other.watermarkAt(place));
      }
    }
    return whole;
  }

  /** This history in the {@link LogOrder}. Null if it has kept that. */
  @Nullable Arrivals inTheLogsOrder(boolean byWatermarks) {
    if (!LogOrder.isPromisedOfAny(inputs)) {
      return null;
    }
    Int2IntMap moved =
        LogOrder.restored(
            inputs,
            new LogOrder.History() {
              @Override
              public int size() {
                return rows.size();
              }

              @Override
              public long laneAt(int place) {
                return LogOrder.laneOf(inputs, idAt(place), keyAt(place), 0);
              }

              @Override
              public long idAt(int place) {
                return rows.get(place, ID);
              }

              @Override
              public long timeAt(int place) {
                workload.load(idAt(place), event);
                return event.time;
              }

              @Override
              public long watermarkAt(int place) {
                return byWatermarks ? rows.get(place, WATERMARK) : Long.MIN_VALUE;
              }
            });
    if (moved.isEmpty()) {
      return null;
    }
    Arrivals whole = first(0, restores);
    for (int place = 0; place < size(); place++) {
      whole.add(idAt(moved.getOrDefault(place, place)), keyAt(place), watermarkAt(place));
    }
    return whole;
  }

  /** This history, had no watermark overtaken an event. */
  Arrivals withPatientWatermarks() {
    Arrivals whole = first(0, restores);
    for (int place = 0; place < size(); place++) {
      whole.add(
          idAt(place),
          keyAt(place),
          overtaken.patientWatermark(place, keyAt(place), watermarkAt(place)));
    }
    return whole;
  }

  long watermarkAt(int place) {
    return rows.get(place, WATERMARK);
  }

  private long idAt(int place) {
    return rows.get(place, ID);
  }

  int keyAt(int place) {
    return (int) rows.get(place, SUBTASK_AND_KEY);
  }

  int taskAt(int place) {
    return (int) (rows.get(place, SUBTASK_AND_KEY) >> Integer.SIZE);
  }

  /** That of the first checkpoint that covers an arrival. */
  int epochAt(int place) {
    // No size is found equal, so the search gives the place of the first that is above.
    return -1
        - IntArrays.binarySearch(
            sizeByEpoch.elements(),
            0,
            sizeByEpoch.size(),
            place,
            (size, sought) -> size <= sought ? -1 : 1);
  }

  private boolean isLate(int place) {
    workload.load(idAt(place), event);
    return event.time <= watermarkAt(place);
  }

  private void addIfAdmitted(long id, long watermark) {
    if (id != Inputs.NO_EVENT) {
      workload.load(id, event);
    }
    if (id == Inputs.NO_EVENT || (!event.corrupt && workload.admits(event))) {
      add(id, event.key, watermark);
    }
  }

  private void add(long id, long subtaskAndKey, long watermark) {
    rows.append(id, watermark, subtaskAndKey);
  }

  int size() {
    return rows.size();
  }

  /** The places of the arrivals of each of some keys. */
  Map<Long, IntList> byKey(LongPredicate wanted) {
    Long2ObjectMap<IntList> places = new Long2ObjectOpenHashMap<>();
    for (int place = 0; place < rows.size(); place++) {
      if (wanted.test(keyAt(place))) {
        places.computeIfAbsent(keyAt(place), first -> new IntArrayList()).add(place);
      }
    }
    return new TreeMap<>(places);
  }

  /** Call it before each arrival of a run that plays them all. */
  void readAhead(UserModel.Run model, int arrival) {
    if (arrival % READ_AHEAD == 0) {
      int count = Math.min(size() - arrival, READ_AHEAD);
      for (int next = 0; next < count; next++) {
        keysAhead[next] = keyAt(arrival + next);
      }
      model.readAhead(keysAhead, 0, count);
    }
  }

  /** Plays one arrival, and asks of each race whether it is reversed. */
  void play(UserModel.Run model, int arrival, long met, Predicate<Race> reversed) {
    Restore restore = Objects.requireNonNull(restores.floorEntry(arrival)).getValue();
    workload.load(idAt(arrival), event);
    model.arrive(
        event,
        met,
        (key, timer, setAt) ->
            restore.leavesOpen(timer, setAt, met) && reversed.test(new Race(arrival, key, timer)));
  }

  /** Plays the arrivals at some places, and returns the races that the model met. */
  List<Race> playTo(UserModel.Run model, IntIterator places, Set<Race> reversed, Runnable onStep) {
    List<Race> races = new ArrayList<>();
    Predicate<Race> note = race -> races.add(race) && reversed.contains(race);
    while (places.hasNext()) {
      int arrival = places.nextInt();
      play(model, arrival, watermarkAt(arrival), note);
      onStep.run();
    }
    end(model, note);
    return races;
  }

  void end(UserModel.Run model, Predicate<Race> reversed) {
    // A partition that was idle may outlast event time. Only a restore or the end fires its timers.
    model.end(
        (key, timer, setAt) ->
            setAt == Long.MAX_VALUE && reversed.test(new Race(rows.size(), key, timer)));
  }
}
