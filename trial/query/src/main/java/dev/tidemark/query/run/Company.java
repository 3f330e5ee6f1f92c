package dev.tidemark.query.run;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs several plans so that a step which they have in common runs once, and keeps no row for that.
 *
 * <p>A plan that comes to such a step waits there, and the next plan runs on top of it, on the same
 * stack. The last one to come runs the step, and gives each row to all who wait. The plans then end
 * in the opposite order. Each gets the rows that it would have got alone, in the same order.
 */
public final class Company {
  /**
   * @param work runs the plan on the company's shelf, and must not throw for a plan that fails
   */
  public record Member(Plan plan, Runnable work) {}

  private static final class Reader {
    final CommonStep step;
    final RowSink out;
    boolean served;

    /** What ended its rows early. It is thrown where its own plan waits. */
    @Nullable RuntimeException stop;

    Reader(CommonStep step, RowSink out) {
      this.step = step;
      this.out = out;
    }
  }

  private final Multiset<String> meanings = HashMultiset.create();
  private final Deque<Member> toStart;
  private final List<Reader> waiting = new ArrayList<>();

  private Company(List<Member> members) {
    toStart = new ArrayDeque<>(members);
    for (Member member : members) {
      member.plan.common.stream().map(step -> step.meaning.get()).distinct().forEach(meanings::add);
    }
  }

  public static void run(List<Member> members, Shelf shelf) {
    if (members.size() < 2) {
      members.forEach(member -> member.work.run());
      return;
    }
    Company company = new Company(members);
    shelf.company = company;
    while (!company.toStart.isEmpty()) {
      company.toStart.remove().work.run();
    }
  }

  void forEach(CommonStep step, Shelf shelf, RowSink out) {
    String meaning = step.meaning.get();
    if (meanings.count(meaning) < 2) {
      step.own.forEach(shelf, out);
      return;
    }
    Reader reader = new Reader(step, out);
    waiting.add(reader);
    while (!reader.served) {
      Member next =
          toStart.stream().filter(member -> has(member, meaning)).findFirst().orElse(null);
      if (next == null) {
        serve(step, shelf);
      } else {
        toStart.remove(next);
        next.work.run();
      }
    }
    if (reader.stop != null) {
      throw reader.stop;
    }
  }

  private static boolean has(Member member, String meaning) {
    return member.plan.common.stream().anyMatch(step -> step.meaning.get().equals(meaning));
  }

  private void serve(CommonStep step, Shelf shelf) {
    Reader[] readers =
        waiting.stream()
            .filter(each -> each.step.meaning.get().equals(step.meaning.get()))
            .toArray(Reader[]::new);
    waiting.removeAll(List.of(readers));
    ImmutableBitSet columns =
        ImmutableBitSet.union(Arrays.stream(readers).map(each -> each.step.read).toList());
    RuntimeException stop = new IllegalStateException("a common step has not ended");
    try {
      RowSink all = readers.length == 1 ? readers[0].out : row -> give(row, readers);
      step.withColumns(columns).forEach(shelf, all);
      stop = null;
    } catch (RuntimeException thrown) {
      stop = thrown;
    } finally {
      for (Reader reader : readers) {
        reader.served = true;
        reader.stop = reader.stop == null ? stop : reader.stop;
      }
    }
  }

  /** A plan stops reading if it fails, or once it has the one row that it was looking for. */
  private static void give(@Nullable Object[] row, Reader[] readers) {
    RuntimeException stop = null;
    boolean anyReads = false;
    for (Reader reader : readers) {
      if (reader.stop == null) {
        try {
          reader.out.accept(row);
          anyReads = true;
        } catch (RuntimeException thrown) {
          reader.stop = thrown;
          stop = thrown;
        }
      }
    }
    if (!anyReads && stop != null) {
      throw stop;
    }
  }
}
