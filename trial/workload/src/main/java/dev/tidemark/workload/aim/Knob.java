package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.draw.Lattice;
import dev.tidemark.workload.timeline.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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

  static List<OfField> ofFields(Leaf leaf, Drafts drafts) {
    List<OfField> knobs = new ArrayList<>();
    Draft draft = drafts.of(leaf);
    for (int slot = 0; slot < leaf.input().rules().fields().size(); slot++) {
      Lattice lattice = leaf.input().fields().latticeOf(draft.version, slot, draft.time);
      if (lattice.count() > 1 && draft.values[slot] != Type.NULL && drafts.mayChange(leaf)) {
        knobs.add(new OfField(drafts, leaf, slot, lattice));
      }
    }
    return knobs;
  }

  static Optional<Knob> ofTime(Leaf leaf, Drafts drafts) {
    boolean ordinary = !leaf.unsure && (leaf.lane().mark(leaf.offset) & Lane.UNUSUAL) == 0;
    return ordinary
            && drafts.mayChange(leaf)
            && leaf.input().mayMove()
            && leaf.input().disorderMillis() > 0
        ? Optional.of(new OfTime(drafts, leaf))
        : Optional.empty();
  }

  /** A field of an event. */
  record OfField(Drafts drafts, Leaf leaf, int slot, Lattice lattice) implements Knob {
    @Override
    public long places() {
      return lattice.count();
    }

    boolean isDouble() {
      return type() == Type.Kind.FLOATING;
    }

    boolean isExact() {
      return type() == Type.Kind.EXACT;
    }

    private Type.Kind type() {
      return leaf.input().rules().fields().get(slot).type().kind();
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
