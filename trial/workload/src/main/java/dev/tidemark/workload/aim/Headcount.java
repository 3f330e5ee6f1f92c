package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * How many events a window has. It gets more by giving its key to other events of its time, and
 * fewer by giving its own another key. No event is added, or moves in time.
 */
final class Headcount implements Knob {
  private final Drafts drafts;
  private final Folded window;
  private final Node anchor;
  private final Node elsewhere;

  /** The window's own, and then the others. So many of the first as {@link #inside} are in it. */
  private final List<Node> movable = new ArrayList<>();

  private final int own;
  private final int membersBefore;
  private int inside;

  private Headcount(Drafts drafts, Folded window, List<Node> members, List<Node> strangers) {
    this.drafts = drafts;
    this.window = window;
    anchor = members.get(0);
    elsewhere = strangers.get(0);
    membersBefore = window.members.size();
    List<Node> others = members.subList(1, members.size());
    others.stream().filter(record -> !eventOf(record).unsure).forEach(movable::add);
    own = movable.size();
    inside = own;
    movable.addAll(strangers.subList(1, strangers.size()));
    // A late event may come before the window fires, or after it.
    others.stream().filter(record -> eventOf(record).unsure).forEach(late -> move(late, elsewhere));
  }

  /** Empty if the window has one key, or holds totals. */
  static Optional<Headcount> of(Folded window, Drafts drafts) {
    List<Node> members = new ArrayList<>(window.sources());
    members.removeIf(record -> !isMovable(record, drafts));
    members.sort((one, other) -> Boolean.compare(eventOf(one).unsure, eventOf(other).unsure));
    if (members.isEmpty()) {
      return Optional.empty();
    }
    Leaf first = eventOf(members.get(0));
    members.removeIf(record -> !maySwapKeys(first, eventOf(record)));
    List<Node> strangers =
        window.strangers().stream()
            .filter(record -> isMovable(record, drafts) && !eventOf(record).unsure)
            .filter(record -> maySwapKeys(first, eventOf(record)))
            .toList();
    return strangers.isEmpty()
        ? Optional.empty()
        : Optional.of(new Headcount(drafts, window, members, strangers));
  }

  private static boolean isMovable(Node record, Drafts drafts) {
    Leaf event = record.carrier();
    return event != null
        && !event.input().isTable()
        && record.fresh().passes
        && drafts.mayChange(event);
  }

  private static boolean maySwapKeys(Leaf one, Leaf other) {
    return one.inputNumber == other.inputNumber
        && (!one.input().byKey() || one.partition == other.partition);
  }

  private static Leaf eventOf(Node record) {
    return Objects.requireNonNull(record.carrier());
  }

  @Override
  public long places() {
    return movable.size() + 1L;
  }

  @Override
  public long get() {
    return inside;
  }

  @Override
  public void set(long count) {
    for (; inside < count; inside++) {
      Node record = movable.get(inside);
      if (inside < own) {
        drafts.undo(eventOf(record));
      } else {
        if (window.members.size() - membersBefore <= inside - own) {
          window.add(record);
        }
        move(record, anchor);
      }
    }
    while (inside > count) {
      Node record = movable.get(--inside);
      if (inside < own) {
        move(record, elsewhere);
      } else {
        drafts.undo(eventOf(record));
      }
    }
  }

  @Override
  public int kind() {
    return -1;
  }

  /** Once the drafts are undone. */
  void forget() {
    window.members.subList(membersBefore, window.members.size()).clear();
    window.changed();
  }

  /** Once the drafts are kept. The window that took the others does not know of them. */
  void settle() {
    eventOf(elsewhere).unsure = true;
  }

  /** Gives it the other's key, and if the window goes by other fields, those one by one. */
  private void move(Node record, Node beside) {
    Leaf leaf = eventOf(record);
    Draft model = drafts.of(eventOf(beside));
    drafts.change(
        leaf,
        draft -> {
          draft.key = model.key;
          for (int slot : leaf.input().rules().keySlots()) {
            draft.values[slot] = model.values[slot];
          }
        });
    for (int slot = 0; slot < leaf.input().rules().fields().size(); slot++) {
      if (window.holds(record) == window.holds(beside)) {
        return;
      }
      Draft draft = drafts.of(leaf);
      var lattice = leaf.input().fields().latticeOf(draft.version, slot, draft.time);
      if (lattice.count() > 1
          && draft.values[slot] != Type.NULL
          && model.values[slot] != Type.NULL) {
        new OfField(drafts, leaf, slot, lattice).set(lattice.placeOf(model.values[slot]));
      }
    }
  }
}
