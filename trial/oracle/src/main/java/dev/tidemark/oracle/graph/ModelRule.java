package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.LOST;
import static dev.tidemark.verdict.FindingKind.WRONG_TOTAL;

import dev.tidemark.oracle.claims.OvertakenArrivals;
import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.ledger.Deadline;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.ModelTimers;
import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.workload.code.StageModel;
import dev.tidemark.workload.code.StageValues;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A stage whose records the user's model gives. Under each key, the operator must emit as many as
 * the model does, and they are paired in order. A timer of the model fires when the operator's
 * does, or else once the operator has been given a watermark that would have fired it. So one timer
 * of the operator may release all that is due.
 */
final class ModelRule extends Rule {
  private final StageValues values;
  private final ModelHistory history;
  private final StageModel model;

  /** Until the rule is blind, they number the keys as its history does. */
  private final KeyPairs keyPairs;

  private final Wiring wiring;
  private final long horizon;
  private final OvertakenArrivals overtaken = new OvertakenArrivals();
  private final @Nullable Overtaking overtaking;
  private final ModelTimers timers = new ModelTimers();
  private final Deadline deadline;
  private final Expected terms = new Expected();

  private final Long2ObjectMap<TrueRecord.Suspect> suspects = new Long2ObjectOpenHashMap<>();

  /** The keys with a record that was late only by a watermark which the operator had lost. */
  private final Set<Integer> metLostWatermark = new HashSet<>();

  /** Null unless it is given sessions. */
  private final @Nullable GivenSessions sessions;

  /** Once the values or the key of a record are unknown, so is the model's state. */
  private boolean blind;

  ModelRule(StageCode code, Wiring wiring) {
    super(code, wiring);
    values = wiring.values;
    this.wiring = wiring;
    deadline = wiring.ledger.deadlineAt(name, true);
    horizon = wiring.reports.horizon();
    sessions =
        wiring.followsSessions && wiring.graph.holdsSessions(name) ? new GivenSessions() : null;
    keyPairs = new KeyPairs(code.key(), wiring.spill);
    overtaking = Overtaking.of(name, code.stage().from(), wiring);
    history = new ModelHistory(code.incoming().size(), wiring.spill);
    model = new StageModel(code, values, history, reports::gaveUp);
  }

  @Override
  void foresee(Seen next) {
    super.foresee(next);
    keyPairs.foresee(next.key);
  }

  @Override
  Route arrived(Seen arrival) {
    TrueRecord record = inlet.take(arrival, any -> keyPairs.fits(arrival.key, any.values()));
    long[] fields = record.values();
    if (!inlet.allowed()) {
      return Route.FILTERED;
    }
    int number = keyPairs.numberOf(arrival.key);
    if (fields != null && !keyPairs.bind(number, fields)) {
      reportOtherKey(record);
      blind = true;
    }
    blind |= fields == null;
    if (fields != null && !blind) {
      StageModel.Key key =
          number < history.keys.size() ? history.keys.get(number) : history.newKey(keyText(fields));
      fireTimers(key, arrival.passed, false);
      key.lastGiven = wiring.ledger.timeline.playing();
      model.arrive(key, inlet.source(), record.time(), fields, arrival.watermark);
      if (record.time() > arrival.passed && record.time() <= arrival.watermark) {
        metLostWatermark.add(key.number);
      }
      if (overtaking != null) {
        overtaking.keep(record, number, arrival.watermark);
      }
      if (sessions != null) {
        sessions.add(arrival.key, record);
      }
      if (record.suspect() != null) {
        suspects.putIfAbsent(arrival.key, record.suspect());
      }
    }
    return record.time() <= arrival.watermark ? Route.UPDATE : Route.TAKEN;
  }

  @Override
  void overtaken(Seen arrival, Route route, Runnable loss) {
    if (!blind) {
      overtaken.add(history.size() - 1, keyPairs.find(arrival.key), arrival.time, loss);
    }
  }

  private StageModel.@Nullable Key keyOf(Seen step) {
    int number = keyPairs.find(step.key);
    return number == KeyedRows.NONE || number >= history.keys.size()
        ? null
        : history.keys.get(number);
  }

  private void fireTimers(StageModel.Key key, long watermark, boolean moved) {
    model.stopTimersAfter(wiring.timers.stoppedAfter(), reports::followsFarAheadEvent);
    model.fireTimers(key, watermark, moved);
  }

  private String keyText(long[] fields) {
    StringJoiner text = new StringJoiner(", ");
    for (int place : Objects.requireNonNull(code.key())) {
      text.add(
          String.valueOf(values.box(fields[place], code.incoming().slots().get(place).type())));
    }
    return text.toString();
  }

  @Override
  void timerFired(Seen timer) {
    StageModel.Key key = keyOf(timer);
    if (key != null && !blind) {
      key.lastFired = timer.time;
      fireTimers(key, timer.time, true);
    }
  }

  @Override
  void emitted(Seen emission) {
    StageModel.Key key = keyOf(emission);
    if (key != null && !blind) {
      model.stopTimersAfter(wiring.timers.stoppedAfter(), reports::followsFarAheadEvent);
      model.fireUntilItEmits(key, emission.passed);
    }
    StageModel.Emitted next = key == null || blind ? null : key.takeEmitted();
    if (key != null && next != null) {
      // What a timer emits has its time.
      if (next.ofATimer && emission.time == key.lastFired) {
        timers.gave(next.time);
        timers.emitted(next.dueTime, emission.time);
      }
      deadline.met(terms.of(next.time, next.dueTime, next.since));
      send(
          new TrueRecord(
              emission.lineage,
              next.time,
              next.values,
              null,
              suspects.get(emission.key),
              sessions == null ? List.of() : sessions.namedBy(emission.key, next.values)));
      return;
    }
    if (!blind) {
      reports.add(
          WRONG_TOTAL,
          name,
          () ->
              new Evidence(name + " emitted a record where its model emits none." + lateness(key))
                  .key(key == null ? "unknown" : key.text)
                  .expected("no record")
                  .actual("1 record"));
    }
    send(TrueRecord.unknown(emission.lineage, emission.time));
  }

  private String lateness(StageModel.@Nullable Key key) {
    return key != null && metLostWatermark.contains(key.number)
        ? " A late record of this key came while a restore had taken the operator's watermark."
        : "";
  }

  @Override
  void restarted() {
    model.restarted();
  }

  @Override
  void reportLateTimers() {
    wiring.ledger.reportLate(timers, name);
  }

  @Override
  void finish() {
    if (blind) {
      return;
    }
    if (overtaken.any() && new ModelRerun(code, wiring, history).lacksARecordFor(overtaken)) {
      overtaken.reportLost();
    }
    if (overtaking != null
        && new ModelRerun(code, wiring, history)
            .differsIn(overtaking.restored(model.usesWatermarks()))) {
      overtaking.report("its records are not those of that order");
    }
    for (StageModel.Key key : history.keys) {
      // A periodic timer that the job has dropped would never end, and what it owes shows by then.
      fireTimers(key, horizon, false);
      if (!key.hasEmitted()) {
        fireTimers(key, Long.MAX_VALUE, false);
      }
      for (StageModel.Emitted record : key.emitted()) {
        reports.add(
            LOST,
            name,
            () ->
                new Evidence(name + " emitted fewer records than its model." + lateness(key))
                    .key(key.text)
                    .expected(model.describe(record))
                    .actual("no record"));
      }
    }
  }
}
