package dev.tidemark.workload.aim;

import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.draw.Lattice;

/** Something about the input that a search may set to any of some places, counted from 0. */
interface Knob {
  long places();

  long get();

  void set(long place);

  default long roundPlace(Dice dice) {
    return Dice.below(places(), dice.nextLong());
  }

  /** The same for the knobs of one field in different events. */
  int kind();

  /** A field of an event. */
  record OfField(Drafts drafts, Leaf leaf, int slot, Lattice lattice) implements Knob {
    @Override
    public long places() {
      return lattice.count();
    }

    long value() {
      return drafts.of(leaf).values[slot];
    }

    @Override
    public long get() {
      return lattice.placeOf(value());
    }

    @Override
    public void set(long place) {
      setValue(lattice.valueAt(place));
    }

    void setValue(long value) {
      drafts.change(leaf, draft -> draft.values[slot] = value);
    }

    @Override
    public long roundPlace(Dice dice) {
      return lattice.roundPlace(dice);
    }

    @Override
    public int kind() {
      return slot * drafts.events.inputs().size() + leaf.inputNumber;
    }
  }

  /** The time of an event, within the delays of one that is on time. */
  record OfTime(Drafts drafts, Leaf leaf) implements Knob {
    @Override
    public long places() {
      return leaf.input().disorderMillis() + 1;
    }

    @Override
    public long get() {
      return Math.max(0, Math.min(places() - 1, leaf.nominalTime - leaf.time));
    }

    @Override
    public void set(long delayMillis) {
      drafts.change(leaf, draft -> stamp(draft, leaf.nominalTime - delayMillis));
    }

    private void stamp(Draft draft, long time) {
      draft.time = leaf.input().fields().narrowTime(draft.version, time);
      int slot = leaf.input().rules().indexOf(leaf.input().rules().time());
      if (slot >= 0) {
        draft.values[slot] = draft.time;
      }
    }

    @Override
    public int kind() {
      return -2 - leaf.inputNumber;
    }
  }
}
