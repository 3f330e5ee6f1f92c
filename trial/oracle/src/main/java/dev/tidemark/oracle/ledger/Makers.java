package dev.tidemark.oracle.ledger;

import static dev.tidemark.oracle.ledger.LatestValues.keyOf;

import dev.tidemark.taps.OrderTap;
import dev.tidemark.taps.Place;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the records of a job's sources and keyed operators, and learns which of those operators
 * <em>pass order on</em>: all rows of each key answer the records of one lane, as they arrive. A
 * window or a sorter goes by time, and a desk's total of several accounts has no one order of
 * input. Their order begins with their own rows.
 */
final class Makers {
  private final List<String> ids = new ArrayList<>();
  private final List<String> names = new ArrayList<>();

  /** The names of each keyed operator, in all releases. */
  private final Map<Integer, Set<String>> operators = new HashMap<>();

  private final BitSet withOwnOrder = new BitSet();
  private final BitSet withNoOrder = new BitSet();
  private final LatestValues causeByLane = new LatestValues();
  private final BooleanSupplier followsCalls;
  private long tasks;
  private long ranks;

  /**
   * @param followsCalls whether any rule asks for a {@link Place#call}
   */
  Makers(BooleanSupplier followsCalls) {
    this.followsCalls = followsCalls;
  }

  /**
   * @param byKey whether a key's events share a partition. Otherwise they have no order
   */
  Supplier<Place> partitionOf(String input, boolean byKey) {
    int maker = numberOf("input " + input, "read from '" + input + "'");
    withNoOrder.set(maker, !byKey);
    long task = ++tasks;
    return () -> {
      long rank = ++ranks;
      return new Place(maker, keyOf(task, byKey ? 0 : rank), rank, rank, null);
    };
  }

  OrderTap.Keyed operator(String id, String name) {
    int maker = numberOf(id, "emitted by '" + name + "'");
    operators.computeIfAbsent(maker, first -> new HashSet<>()).add(name);
    long task = ++tasks;
    return (keyHash, moment, inHand) -> row(maker, keyOf(task, keyHash), moment, inHand);
  }

  private Place row(int maker, long lane, long moment, @Nullable Place inHand) {
    long rank = ++ranks;
    if (inHand == null) {
      withOwnOrder.set(maker);
      return new Place(maker, lane, rank, keyOf(lane, moment), null);
    }
    if (!(passesOrderOn(maker) || followsCalls.getAsBoolean()) || !inHand.isKnown()) {
      return new Place(maker, lane, rank, rank, null);
    }
    if (withNoOrder.get(inHand.maker())) {
      withOwnOrder.set(maker);
    } else if (passesOrderOn(maker)) {
      long before = causeByLane.put(lane, inHand.lane());
      withOwnOrder.set(maker, before != LatestValues.NONE && before != inHand.lane());
    }
    return new Place(maker, lane, rank, inHand.rank(), passesOrderOn(maker) ? inHand : null);
  }

  boolean isAnOperatorOtherThan(Set<String> some, int maker) {
    return operators.containsKey(maker) && Collections.disjoint(some, operators.get(maker));
  }

  /** So far. */
  boolean passesOrderOn(int maker) {
    return !withOwnOrder.get(maker);
  }

  /** Such as "emitted by 'totals'". */
  String words(int maker) {
    return names.get(maker);
  }

  private int numberOf(String id, String name) {
    if (!ids.contains(id)) {
      ids.add(id);
      names.add(name);
    }
    return ids.indexOf(id);
  }
}
