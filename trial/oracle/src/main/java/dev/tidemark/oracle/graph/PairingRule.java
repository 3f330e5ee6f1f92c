package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.WRONG_JOIN;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.model.Route;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.taps.Step;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join that pairs each record with every partner of its key, as soon as the second of the two
 * arrives. An interval join follows Flink's: a record behind the watermark is late, a pair stems
 * from both and has the later time, and each is forgotten once nothing in time can match it. A pair
 * of an inner join stems from the record that completed it, and has that one's time.
 *
 * <p>After a restore, Flink's join takes records that the lost watermark would have made late. One
 * that is {@linkplain Seen#spared spared} may be paired or late. To take any other is wrong, even
 * if this trial has no partner for it.
 */
final class PairingRule extends Rule {
  /** One stream's records by key, each with the times of the other's that it matches. */
  private record Side(Inlet inlet, int[] key, long from, long to, RecordLists kept) {
    Side(Inlet inlet, int[] key, long from, long to, Spill spill) {
      this(inlet, key, from, to, new RecordLists(inlet.awaited.columns, spill));
    }

    long forgottenAt(long time) {
      return time + Math.max(0, to);
    }
  }

  private final boolean interval;
  private final Side own;
  private final Side partners;
  private final Readers late;
  private final Pairs pairs;

  /** The record that arrived last, its pairs, and how many records the operator emitted for it. */
  private @Nullable TrueRecord inHand;

  private final List<TrueRecord> owed = new ArrayList<>();
  private final LongArrayList unemitted = new LongArrayList();

  private int emitted;
  private long arrivals;

  PairingRule(StageCode code, Wiring wiring) {
    super(code, wiring);
    Stage.Join join = Objects.requireNonNull(code.stage().join());
    interval = join.kind() == Stage.JoinKind.INTERVAL;
    int[] key = Objects.requireNonNull(code.key());
    own = new Side(inlet, key, join.fromMillis(), join.toMillis(), wiring.spill);
    partners =
        new Side(
            wiring.partnerInletOf(code),
            code.partnerKey(),
            -join.toMillis(),
            -join.fromMillis(),
            wiring.spill);
    late = wiring.stream(name + Graph.LATE);
    pairs = new Pairs(code);
  }

  @Override
  void foresee(Seen next, InFlight.Waiting likely) {
    Side side = next.step == Step.ARRIVED ? own : partners;
    long[] values = likely.record.values();
    if (next.step.isArrival() && likely.is(side.inlet.awaited, next.lineage) && values != null) {
      long key = Keys.of(values, side.key);
      own.kept.foresee(key);
      partners.kept.foresee(key);
    }
  }

  @Override
  Route arrived(Seen arrival) {
    return take(arrival, true);
  }

  @Override
  Route partnerArrived(Seen arrival) {
    return take(arrival, false);
  }

  /** A late partner is dropped too. */
  @Override
  void overtaken(Seen arrival, Route route, Runnable loss) {
    loss.run();
  }

  @Override
  boolean lacksAPartner() {
    return !pairs.anyPartner();
  }

  private Route take(Seen arrival, boolean isOwn) {
    Side side = isOwn ? own : partners;
    TrueRecord record = side.inlet.take(arrival, any -> true);
    settle();
    inHand = record;
    if (!side.inlet.allowed()) {
      return Route.FILTERED;
    }
    if (!interval || record.time() >= arrival.watermark) {
      pairAndKeep(record, isOwn, arrival);
      return isOwn ? Route.TAKEN : Route.PARTNER;
    }
    boolean mayBeTaken = record.time() >= arrival.passed;
    if (isOwn) {
      late.offer(record, mayBeTaken && arrival.spared ? Need.OPTIONAL : Need.OWED, name);
    }
    if (mayBeTaken && (arrival.spared || record.values() != null)) {
      if (!arrival.spared) {
        reportStraggler(record);
      }
      pairAndKeep(record, isOwn, arrival);
    }
    return isOwn ? Route.TOO_LATE : Route.LATE_PARTNER;
  }

  private void reportStraggler(TrueRecord record) {
    reports.add(
        WRONG_JOIN,
        name,
        () ->
            reports.about(
                record,
                "was too late, but was taken to be paired, since the join had lost its watermark in a restore."
                    + " Drop late records before the join, in a guarded function on each input."));
  }

  private void pairAndKeep(TrueRecord record, boolean isOwn, Seen arrival) {
    Side side = isOwn ? own : partners;
    Side other = isOwn ? partners : own;
    if (record.values() == null) {
      reports.guessed(name, "stage '" + name + "' took a record whose key is unknown");
      return;
    }
    long key = Keys.of(record.values(), side.key);
    other.kept.seek(key);
    int first =
        interval
            ? other.kept.firstFrom(record.time() + side.from, arrival.watermark + side.from)
            : 0;
    for (int index = first; index < other.kept.size(); index++) {
      long apart = other.kept.time(index) - record.time();
      if (!interval || (apart >= side.from && apart <= side.to)) {
        TrueRecord match = other.kept.record(index);
        // A restore takes the watermark back, and with it the moment at which a record is
        // forgotten.
        boolean sure =
            !interval
                || (other.forgottenAt(match.time()) > arrival.watermark
                    && record.time() >= arrival.watermark
                    && match.time() >= other.kept.met(index));
        TrueRecord pair = isOwn ? pair(record, match, record) : pair(match, record, record);
        outlet.offer(pair, sure ? Need.OWED : Need.OPTIONAL, name);
        unemitted.add(pair.lineage());
        if (sure) {
          owed.add(pair);
        }
      }
    }
    side.kept.seek(key);
    side.kept.insert(side.kept.size(), record, arrivals++, arrival.watermark);
  }

  private TrueRecord pair(TrueRecord record, TrueRecord partner, TrueRecord second) {
    TrueRecord both = pairs.of(record, partner);
    return new TrueRecord(
        interval ? record.lineage() + partner.lineage() : second.lineage(),
        interval ? Math.max(record.time(), partner.time()) : second.time(),
        both.values(),
        record.total() == null ? null : record.total().beside(partner.lineage()),
        both.suspect(),
        partner.sessions().isEmpty()
            ? record.sessions()
            : Stream.concat(record.sessions().stream(), partner.sessions().stream()).toList());
  }

  @Override
  void emitted(Seen emission) {
    TrueRecord record = inHand;
    emitted++;
    if (emission.step != Step.EMITTED || record == null) {
      return;
    }
    if (!unemitted.rem(emission.lineage)) {
      reports.add(
          WRONG_JOIN,
          name,
          () ->
              reports.about(
                  record, "was paired with a record that is no partner of it, or with one twice."));
    }
  }

  /** Whoever reads the stream would miss a pair too, but could not tell where it was lost. */
  private void settle() {
    TrueRecord record = inHand;
    if (record != null
        && emitted < owed.size()
        && emitted < owed.stream().filter(outlet::wants).count()) {
      reports.add(
          WRONG_JOIN,
          name,
          () -> reports.about(record, "was not paired with each of its partners."));
    }
    inHand = null;
    owed.clear();
    unemitted.clear();
    emitted = 0;
  }

  @Override
  boolean forgetsAsFlinkDoes() {
    return true;
  }

  @Override
  void passed(long watermark) {
    settle();
    for (Side side : interval ? List.of(own, partners) : List.<Side>of()) {
      side.kept.removeIf(time -> side.forgottenAt(time) < watermark);
    }
  }
}
