package dev.tidemark.flink.state;

import dev.tidemark.flink.storage.Storage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A backend's current key. A walk of map state goes back to an earlier one for each step. */
final class CurrentKey<K> {
  private final Storage<K> storage;
  private @Nullable K key;

  CurrentKey(Storage<K> storage) {
    this.storage = storage;
  }

  @Nullable K get() {
    return key;
  }

  void set(K current) {
    key = current;
    storage.setKey(current);
  }

  /** The key as the storage holds it, which stays the same if the job changes its own object. */
  Object held() {
    return storage.held(Objects.requireNonNull(key, "No key set."));
  }

  /** Makes the storage use a held key. The job and the tracers see no change. */
  void visit(Object held) {
    storage.setHeldKey(held);
  }
}
