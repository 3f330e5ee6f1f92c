package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.aim.Rehearsal.Look;
import dev.tidemark.workload.draw.Dice;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One try to bring a comparison in one call of a model to its boundary. */
record ModelAttempt(
    Rehearsal model,
    Rehearsal.Call call,
    ModelSearch.Comparison comparison,
    Drafts drafts,
    Dice dice) {
  /** A field that moved nothing in so many events is left alone in the earlier ones. */
  private static final int IDLE_TURNS = 2;

  private static final int DOUBLINGS_A_STEP = 3;

  /** Beyond that lie the constants that only stand for no value. */
  private static final int MOST_DOUBLINGS = 30;

  private static final long MOST_WORK = 4_000;

  /**
   * @param side 0 for equal sides, or the sign of their least difference
   * @param grows whether it may leave a range that nobody stated
   */
  boolean reaches(int side, boolean grows) {
    long limit = drafts.work + MOST_WORK + 32L * call.records();
    List<Knob> turned = new ArrayList<>();
    Int2IntOpenHashMap idle = new Int2IntOpenHashMap();
    for (int index = call.records() - 1; index >= 0 && drafts.work < limit; index--) {
      for (Knob knob : knobsOf(call.history().records().get(index).record())) {
        if (drafts.work < limit && idle.get(knob.kind()) < IDLE_TURNS) {
          Runnable back = restorerOf(knob);
          boolean moves = Roots.find(knob, this::gap, dice);
          if (settles(knob, side)) {
            return true;
          }
          if (!moves) {
            back.run();
          }
          idle.addTo(knob.kind(), moves ? -IDLE_TURNS : 1);
          if (moves && knob instanceof Knob.OfField) {
            comparison.isMoved = true;
          }
          turned.add(knob);
        }
      }
    }
    return grows
        && (growsTo(side, turned, false)
            || ((side == 0 || comparison.isBelowZero) && growsTo(side, turned, true)));
  }

  private boolean growsTo(int side, List<Knob> knobs, boolean belowZero) {
    long limit = drafts.work + MOST_WORK;
    for (int doublings = 1; doublings <= MOST_DOUBLINGS; doublings += DOUBLINGS_A_STEP) {
      for (Knob knob : knobs) {
        if (knob instanceof Knob.OfField field && drafts.work < limit) {
          Knob wider =
              new Knob.OfField(
                  drafts, field.leaf(), field.slot(), field.lattice().grown(doublings, belowZero));
          if (wider.places() > knob.places()) {
            Roots.find(wider, this::gap, dice);
            if (settles(wider, side)) {
              comparison.isBelowZero |= belowZero;
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** Takes the last step, with a knob that has brought the sides as near as it can. */
  private boolean settles(Knob knob, int side) {
    Look here = look();
    if (here == null) {
      return false;
    } else if (side == 0) {
      return here.gap() == 0 || copies(knob, here.left()) || copies(knob, here.right());
    }
    long place = knob.get();
    for (long next : new long[] {Math.max(0, place - 1), Math.min(knob.places() - 1, place + 1)}) {
      knob.set(next);
      double there = gap() * side;
      if (there > 0 && here.gap() * side <= 0) {
        return true;
      }
      knob.set(place);
      if (there <= 0 && here.gap() * side > 0) {
        return true;
      }
    }
    return false;
  }

  /** A double that is compared as it is may have any value, such as 99.99. */
  private boolean copies(Knob knob, double value) {
    if (knob instanceof Knob.OfField field && field.lattice().holds(Type.bits(value))) {
      long before = field.value();
      field.setValue(Type.bits(value));
      if (gap() == 0) {
        return true;
      }
      field.setValue(before);
    }
    return false;
  }

  private List<Knob> knobsOf(Node record) {
    List<Leaf> events = record.lineage(Leaf.class);
    drafts.work += events.size();
    List<Knob> knobs = new ArrayList<>();
    for (Leaf event : events.subList(0, Math.min(events.size(), Roots.FEW_PLACES))) {
      knobs.addAll(dice.shuffled(Knob.ofFields(event, drafts)));
      Knob.ofTime(event, drafts).ifPresent(knobs::add);
    }
    return knobs;
  }

  /** Round values leave the other fields of a product fine steps. */
  void scramble() {
    for (Knob knob : knobsOf(call.history().records().get(call.records() - 1).record())) {
      Runnable back = restorerOf(knob);
      if (knob instanceof Knob.OfField && dice.chance(0.7)) {
        knob.set(knob.roundPlace(dice));
        if (look() == null) {
          back.run();
        }
      }
    }
  }

  /** An earlier comparison may have given a field a value that its knob has no place for. */
  private static Runnable restorerOf(Knob knob) {
    if (knob instanceof Knob.OfField field) {
      long value = field.value();
      return () -> field.setValue(value);
    }
    long place = knob.get();
    return () -> knob.set(place);
  }

  private @Nullable Look look() {
    return model.comparisonsIn(call).get(comparison.place);
  }

  private double gap() {
    Look look = look();
    return look == null ? Double.NaN : look.gap();
  }
}
