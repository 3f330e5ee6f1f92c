package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How many events a window has, also through earlier windows. It gets more by giving its key to
 * other events of its time, and fewer by giving its own another key. No event is added, or moves in
 * time.
 */
final class Headcount implements Knob {
  /** An event, its record in a window that takes events, and that window. */
  private record Member(Leaf event, Node record, Folded home) {}

  private final Drafts drafts;
  private final Member anchor;
  private final Leaf elsewhere;
  private final int[] keySlots;

  /** The window's own, and then the others. So many of the first as {@link #inside} are in it. */
  private final List<Member> movable = new ArrayList<>();

  private final int own;
  private final int membersBefore;
  private int inside;

  private Headcount(Drafts drafts, List<Member> members, Leaf elsewhere) {
    this.drafts = drafts;
    this.elsewhere = elsewhere;
    anchor = members.get(0);
    keySlots = elsewhere.input().rules().keySlots();
    membersBefore = anchor.home.members.size();
    List<Member> others = members.subList(1, members.size());
    others.stream().filter(member -> !member.event.unsure).forEach(movable::add);
    own = movable.size();
    inside = own;
    for (Node stranger : anchor.home.strangers()) {
      Member member = memberOf(anchor.home, stranger, drafts);
      if (member != null && mayJoin(anchor, member) && !member.event.equals(elsewhere)) {
        movable.add(member);
      }
    }
    // A late event may come before the window fires, or after it.
    others.stream().filter(member -> member.event.unsure).forEach(late -> move(late, false));
  }

  /** Empty if no other key has an event at its time. */
  static Optional<Headcount> of(Folded window, Drafts drafts) {
    List<Member> members = membersOf(window, drafts);
    members.sort((one, other) -> Boolean.compare(one.event.unsure, other.event.unsure));
    if (members.isEmpty()) {
      return Optional.empty();
    }
    Member first = members.get(0);
    members.removeIf(member -> !maySwapKeys(first.event, member.event));
    for (Node stranger : window.strangers()) {
      Member direct = memberOf(window, stranger, drafts);
      for (Member other : direct != null ? List.of(direct) : membersOf(stranger, drafts)) {
        if (mayJoin(first, other)) {
          return Optional.of(new Headcount(drafts, members, other.event));
        }
      }
    }
    return Optional.empty();
  }

  /** Those of the windows that a record stands for, and not its partners. */
  private static List<Member> membersOf(Node record, Drafts drafts) {
    List<Member> members = new ArrayList<>();
    if (record instanceof Folded window) {
      for (Node source : window.held()) {
        Member member = memberOf(window, source, drafts);
        members.addAll(member != null ? List.of(member) : membersOf(source, drafts));
      }
    } else if (record.carrier() == null) {
      members.addAll(membersOf(record.sources().get(0), drafts));
    }
    return members;
  }

  private static @Nullable Member memberOf(Folded home, Node record, Drafts drafts) {
    Leaf event = record.carrier();
    return event != null
            && event.input().mayMove()
            && record.fresh().passes
            && drafts.mayChange(event)
        ? new Member(event, record, home)
        : null;
  }

  private static boolean mayJoin(Member member, Member stranger) {
    return !stranger.event.unsure && maySwapKeys(member.event, stranger.event);
  }

  private static boolean maySwapKeys(Leaf one, Leaf other) {
    return one.inputNumber == other.inputNumber
        && (!one.input().byKey() || one.partition == other.partition);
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
      Member member = movable.get(inside);
      if (inside < own) {
        drafts.undo(member.event);
      } else {
        if (anchor.home.members.size() - membersBefore <= inside - own) {
          anchor.home.add(member.record);
        }
        move(member, true);
      }
    }
    while (inside > count) {
      Member member = movable.get(--inside);
      if (inside < own) {
        move(member, false);
      } else {
        drafts.undo(member.event);
      }
    }
  }

  @Override
  public int kind() {
    return -1;
  }

  /** Once the drafts are undone. */
  void forget() {
    anchor.home.members.subList(membersBefore, anchor.home.members.size()).clear();
    anchor.home.changed();
  }

  /** Once the drafts are kept. The window that took the others does not know of them. */
  void settle() {
    elsewhere.unsure = true;
  }

  /** Gives it another's key, and if its window goes by other fields, those one by one. */
  private void move(Member member, boolean in) {
    Leaf leaf = member.event;
    Draft model = drafts.of(in ? anchor.event : elsewhere);
    drafts.change(
        leaf,
        draft -> {
          draft.key = model.key;
          for (int slot : keySlots) {
            draft.values[slot] = model.values[slot];
          }
        });
    for (int slot = 0; slot < leaf.input().rules().fields().size(); slot++) {
      if (member.home.holds(member.record) == in) {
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
