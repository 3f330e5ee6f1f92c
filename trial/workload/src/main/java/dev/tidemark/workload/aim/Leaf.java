package dev.tidemark.workload.aim;

import dev.tidemark.workload.timeline.Lane;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event, as a record of a {@link Step.Source}. */
final class Leaf extends Node {
  final long id;
  final int inputNumber;
  final int partition;
  final int offset;
  final long nominalTime;

  private final Drafts drafts;
  private final int width;

  Leaf(Draft event, Step.Source source, int partition, int offset, Drafts drafts) {
    id = event.id;
    inputNumber = source.input();
    this.partition = partition;
    this.offset = offset;
    this.drafts = drafts;
    width = source.width();
    nominalTime = lane().nominalTime(offset);
    show(event.time, event.values);
    var rules = input().rules();
    unsure =
        Math.abs(nominalTime - time) > rules.watermarks().disorderMillis()
            || !rules.versions().get(event.version).unreadableBy().isEmpty();
    fresh();
  }

  Events.Input input() {
    return drafts.events.inputs().get(inputNumber);
  }

  Lane lane() {
    return input().lanes().get(partition);
  }

  @Override
  List<Node> sources() {
    return List.of();
  }

  @Override
  @Nullable Leaf carrier() {
    return this;
  }

  /** Its {@link Drafts} tell it of each change. */
  @Override
  void compute() {}

  void show(long stamp, long @Nullable [] fields) {
    changed();
    passes = true;
    values = fields == null ? null : Arrays.copyOf(fields, width);
    time = stamp;
  }
}
