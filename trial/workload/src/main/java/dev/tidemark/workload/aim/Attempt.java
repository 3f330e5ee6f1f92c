package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.draw.Lattice;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** One try to make one record meet a goal, by changing the events behind it. */
final class Attempt {
  /** A field that moved nothing in so many events is left alone in the others. */
  private static final int IDLE_TURNS = 3;

  private static final int MOST_SCRAMBLED = 24;

  /** Of a larger window's events it changes the values of only so many in a pass. */
  private static final int MOST_EVENTS = 256;

  private final Computed record;
  private final Drafts drafts;
  private final Dice dice;
  private long mostWork;
  private final boolean pastFilters;
  private final List<Headcount> headcounts = new ArrayList<>();
  private boolean retimes;

  /**
   * @param pastFilters whether it counts a record that an earlier filter drops
   */
  Attempt(Computed record, Drafts drafts, Dice dice, long mostWork, boolean pastFilters) {
    this.record = record;
    this.drafts = drafts;
    this.dice = dice;
    this.mostWork = drafts.work + mostWork;
    this.pastFilters = pastFilters;
  }

  /**
   * Lets it change events' keys and times too, and not only their values.
   *
   * @param thins whether it starts from a window with few events, whose totals have fine steps
   */
  void widen(boolean thins) {
    retimes = true;
    long before = drafts.work;
    for (Folded window : record.lastWindows()) {
      Headcount.of(window, drafts).ifPresent(headcounts::add);
    }
    for (Headcount count : thins ? headcounts : List.<Headcount>of()) {
      count.set(Math.min(count.get(), dice.below(4)));
    }
    mostWork += drafts.work - before;
  }

  /** Starts from other values, and perhaps on other boundaries of the same formulas. */
  void scramble(List<Goal> others) {
    List<Knob> knobs = knobs();
    knobs.removeIf(knob -> knob instanceof Headcount && knob.places() > MOST_EVENTS);
    for (Knob knob : knobs.subList(0, Math.min(MOST_SCRAMBLED, knobs.size()))) {
      long before = knob.get();
      switch (dice.below(8)) {
        case 0, 1, 2 -> knob.set(knob.roundPlace(dice));
        case 3 -> knob.set(Dice.below(knob.places(), dice.nextLong()));
        case 4 -> knob.set(dice.chance(0.7) ? 0 : knob.places() - 1);
        default -> {}
      }
      if (!exists()) {
        knob.set(before);
      }
    }
    for (int i = 0; i < Math.min(2, others.size()); i++) {
      if (dice.chance(0.5)) {
        turnAll(others.get(dice.below(others.size())));
      }
    }
  }

  boolean reaches(Goal goal) {
    if (goal.aim().mayBeInexact() && copiesADouble(goal)) {
      return true;
    }
    for (int pass = 0; pass < 2; pass++) {
      if (goal.aim().mayBeInexact()) {
        doubles().forEach(knob -> knob.set(knob.get()));
      }
      turnAll(goal);
    }
    // No one term of a total may be enough to reach a rounding's next step.
    if (headcounts.isEmpty()
        && !record.lastWindows().isEmpty()
        && goal.boundary().kind() != Boundary.Kind.EQUALITY
        && !goal.aim().mayBeInexact()) {
      turnAll(goal, true);
    }
    return exists()
        && goal.isMetBy(record)
        && (!goal.aim().mayBeInexact()
            || record.lineage(Leaf.class).stream().allMatch(Attempt::hasExactDoubles));
  }

  /** Whether a job that has the boundary wrong would write something else. */
  boolean matters(Boundary boundary) {
    List<Node> shown = Node.offspring(List.of(record)).stream().filter(node -> node.shown).toList();
    List<String> right = shown.stream().map(Node::written).toList();
    record.mistake(boundary);
    List<String> wrong = shown.stream().map(Node::written).toList();
    record.mistake(null);
    return !right.equals(wrong);
  }

  void keep() {
    drafts.keep(record.lineage(Leaf.class));
    headcounts.forEach(Headcount::settle);
  }

  void undo() {
    drafts.changed().forEach(drafts::undo);
    headcounts.forEach(Headcount::forget);
  }

  private void turnAll(Goal goal) {
    turnAll(goal, goal.boundary().kind() == Boundary.Kind.EQUALITY);
  }

  private void turnAll(Goal goal, boolean byDistance) {
    Int2IntOpenHashMap idle = new Int2IntOpenHashMap();
    for (Knob knob : goal.isMetBy(record) ? List.<Knob>of() : knobs()) {
      if (drafts.work < mostWork && idle.get(knob.kind()) < IDLE_TURNS && !goal.isMetBy(record)) {
        boolean moves =
            byDistance
                ? Roots.find(knob, () -> exists() ? goal.distance(record) : Double.NaN, dice)
                : new Halves(new FormulaRounding(goal, record), this::exists, dice).find(knob);
        idle.addTo(knob.kind(), moves ? -IDLE_TURNS : 1);
      }
    }
  }

  /** A double that is compared as it is may have any value, such as 99.99. */
  private boolean copiesADouble(Goal goal) {
    Boundary boundary = goal.boundary();
    if (boundary.operands() != Type.Kind.FLOATING || boundary.kind() != Boundary.Kind.EQUALITY) {
      return false;
    }
    for (Knob.OfField knob : doubles().stream().limit(MOST_SCRAMBLED).toList()) {
      long before = knob.value();
      for (long side : new long[] {record.left(boundary), record.right(boundary)}) {
        if (side != before && knob.lattice().holds(side)) {
          knob.setValue(side);
          if (exists() && goal.isMetBy(record) && record.left(boundary) == side) {
            return true;
          }
          knob.setValue(before);
        }
      }
    }
    return false;
  }

  private boolean exists() {
    drafts.work++;
    return record.fresh().values != null && (pastFilters || record.source.passes);
  }

  /** Whole events come first, since they are the coarsest steps. */
  private List<Knob> knobs() {
    List<Leaf> events = events();
    List<Knob> knobs = new ArrayList<>(fields(events));
    if (retimes) {
      events.forEach(leaf -> Knob.ofTime(leaf, drafts).ifPresent(knobs::add));
    }
    List<Knob> all = new ArrayList<>(headcounts);
    all.addAll(dice.shuffled(knobs));
    return all;
  }

  private List<Leaf> events() {
    List<Leaf> all = record.lineage(Leaf.class);
    drafts.work += all.size();
    return all.size() <= MOST_EVENTS ? all : dice.shuffled(all).subList(0, MOST_EVENTS);
  }

  private List<Knob.OfField> fields(List<Leaf> events) {
    return events.stream().flatMap(leaf -> Knob.ofFields(leaf, drafts).stream()).toList();
  }

  private List<Knob.OfField> doubles() {
    return fields(record.lineage(Leaf.class)).stream().filter(Knob.OfField::isDouble).toList();
  }

  private static boolean hasExactDoubles(Leaf leaf) {
    long[] values = leaf.values;
    for (int slot = 0; values != null && slot < leaf.input().rules().fields().size(); slot++) {
      if (isDouble(leaf, slot) && !Lattice.isExact(values[slot])) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDouble(Leaf leaf, int slot) {
    return leaf.input().rules().fields().get(slot).type().kind() == Type.Kind.FLOATING;
  }
}
