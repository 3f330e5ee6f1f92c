package dev.tidemark.workload.code;

import dev.tidemark.workload.events.Event;
import org.jspecify.annotations.Nullable;

/** What one run of a model keeps of a key. */
final class ModelKey extends TimedKey {
  /** As {@link Event#key}. */
  final long id;

  /** From 0, in the order in which the run met them. */
  final int number;

  /** The model always gets this one object, so its maps neither hash nor compare the characters. */
  @Nullable String text;

  ModelKey(long id, int number) {
    this.id = id;
    this.number = number;
  }

  ModelKey copy() {
    ModelKey copy = new ModelKey(id, number);
    copy.text = text;
    copy.copyTimersOf(this);
    return copy;
  }
}
