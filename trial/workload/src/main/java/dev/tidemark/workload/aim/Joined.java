package dev.tidemark.workload.aim;

import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.Stage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of a {@link Step.Join}. One that looks its partner up does so whenever it changes. */
final class Joined extends Node {
  private static final int MOST_PAIRS = 16;

  /** By key, in order of time. */
  private record Partners(Step.Join step, Long2ObjectMap<List<Node>> byKey, boolean complete) {
    List<Node> upTo(long key, long time) {
      List<Node> all = byKey.getOrDefault(key, List.of());
      return all.subList(0, countUpTo(all, time));
    }
  }

  private final Partners partners;
  private final Node source;
  private @Nullable Node partner;

  private Joined(Partners partners, Node source, @Nullable Node partner) {
    this.partners = partners;
    this.source = source;
    source.readers.add(this);
    pairWith(partner);
  }

  /**
   * @param complete whether the others go back to the trial's start
   */
  static List<Node> all(Step.Join step, List<Node> records, List<Node> others, boolean complete) {
    Partners partners = new Partners(step, new Long2ObjectOpenHashMap<>(), complete);
    for (Node other : others) {
      if (other.fresh().passes) {
        partners
            .byKey
            .computeIfAbsent(other.keyAt(step.partnerKey()), first -> new ArrayList<>(2))
            .add(other);
      }
    }
    partners.byKey.values().forEach(each -> each.sort(Comparator.comparingLong(one -> one.time)));
    List<Node> joined = new ArrayList<>();
    Stage.Join rule = step.rule();
    for (Node record : records) {
      if (rule.looksUp()) {
        joined.add(new Joined(partners, record, null));
        continue;
      }
      boolean any = rule.kind() == Stage.JoinKind.INNER;
      long key = record.keyAt(step.key());
      List<Node> near = partners.upTo(key, any ? Long.MAX_VALUE : record.time + rule.toMillis());
      int least = any ? 0 : partners.upTo(key, record.time + rule.fromMillis() - 1).size();
      int middle = partners.upTo(key, record.time).size();
      int first = Math.max(least, Math.min(middle - MOST_PAIRS / 2, near.size() - MOST_PAIRS));
      for (int i = first; i < Math.min(near.size(), first + MOST_PAIRS); i++) {
        joined.add(new Joined(partners, record, near.get(i)));
      }
    }
    return joined;
  }

  @Override
  List<Node> sources() {
    return partner == null ? List.of(source) : List.of(source, partner);
  }

  @Override
  void compute() {
    Step.Join step = partners.step;
    long key = source.keyAt(step.key());
    time = source.time;
    if (step.rule().looksUp()) {
      List<Node> earlier = partners.upTo(key, time);
      int count = earlier.size();
      pairWith(count == 0 ? null : earlier.get(count - 1));
      unsure =
          count == 0
              ? !partners.complete
              : count > 1 && earlier.get(count - 2).time == earlier.get(count - 1).time;
    }
    Node other = partner;
    boolean holds = other == null || (other.keyAt(step.partnerKey()) == key && other.passes);
    if (other != null && !step.rule().looksUp()) {
      time = Math.max(time, other.time);
    }
    passes =
        source.passes
            && holds
            && step.keep() != (other == null ? Step.Keep.MATCHED : Step.Keep.UNMATCHED);
    long[] own = source.values;
    long[] theirs = other == null ? null : other.values;
    values = own == null ? null : Arrays.copyOf(own, own.length + step.partnerWidth());
    if (own != null && values != null) {
      if (theirs == null) {
        Arrays.fill(values, own.length, values.length, Type.NULL);
      } else {
        System.arraycopy(theirs, 0, values, own.length, step.partnerWidth());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void pairWith(@Nullable Node other) {
    if (other != null && other != partner) {
      other.readers.add(this);
    }
    partner = other;
  }
}
