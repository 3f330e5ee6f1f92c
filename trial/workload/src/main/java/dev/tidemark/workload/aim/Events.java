package dev.tidemark.workload.aim;

import dev.tidemark.api.contract.Values;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.workload.draw.FieldDraws;
import dev.tidemark.workload.timeline.Lane;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One seed's events, as far as they have been aimed. */
public interface Events {
  /**
   * One input.
   *
   * @param disorderMillis how long before its nominal time an ordinary event may be stamped
   * @param byKey whether each key has one partition
   * @param resent whether an event may be a copy of another, by its id
   */
  record Input(
      Contract.Input rules,
      FieldDraws fields,
      List<Lane> lanes,
      long disorderMillis,
      boolean byKey,
      LongPredicate resent) {
    /** Whether only each key's last event counts, whenever it comes. It must keep its key. */
    boolean isTable() {
      return rules.changelog() != null;
    }

    /**
     * Whether an event may be given another key or time, which those of a table or a history may
     * not.
     */
    public boolean mayMove() {
      return !isTable() && !rules.hasHistories();
    }
  }

  List<Input> inputs();

  /** Gives the events of some offsets that a job must take, as it gets them, with their offsets. */
  void forEach(int input, int partition, int from, int to, ObjIntConsumer<Draft> action);

  /** An event as it is before the user's generator and logic see it. */
  Draft draft(long id);

  /** A draft's values after those, which have the last word; null if they throw. Valid briefly. */
  long @Nullable [] finish(Draft draft);

  /** A record as a model sees it. If it is an event, {@code event} gives its opaque fields. */
  Values view(Layout layout, long[] values, @Nullable Draft event);

  String keyText(long key);

  /** From now on this is the event's draft. */
  void keep(Draft draft);
}
