package dev.tidemark.flink.internals;

import static org.apache.flink.core.memory.MemoryUtils.UNSAFE;

import org.apache.flink.runtime.state.heap.CopyOnWriteStateMap;
import org.apache.flink.runtime.state.heap.StateMap;
import org.apache.flink.util.MathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads the hash tables of Flink's heap backend. Nothing here casts what it returns, since a cast
 * waits for the object to come from memory.
 */
@SuppressWarnings("removal")
public final class HeapEntries {
  private static final Class<?> ENTRY =
      Reflection.field(CopyOnWriteStateMap.class, "primaryTable").getType().getComponentType();

  private static final long BUCKETS = offset(CopyOnWriteStateMap.class, "primaryTable");
  private static final long KEY = offset(ENTRY, "key");
  private static final long STATE = offset(ENTRY, "state");
  private static final long NEXT = offset(ENTRY, "next");

  private HeapEntries() {}

  private static long offset(Class<?> type, String field) {
    return UNSAFE.objectFieldOffset(Reflection.field(type, field));
  }

  /** While the map grows, some of its entries are elsewhere. */
  private static @Nullable Object[] buckets(StateMap<?, ?, ?> map) {
    return (Object[]) UNSAFE.getObject((CopyOnWriteStateMap<?, ?, ?>) map, BUCKETS);
  }

  /** The first entry in the bucket of a key and a namespace with these hash codes. */
  public static @Nullable Object first(StateMap<?, ?, ?> map, int keyHash, int namespaceHash) {
    @Nullable Object[] buckets = buckets(map);
    return buckets[MathUtils.bitMix(keyHash ^ namespaceHash) & (buckets.length - 1)];
  }

  /** This and the next two take only what came from a bucket or from {@link #next}. */
  public static Object key(Object entry) {
    return UNSAFE.getObject(entry, KEY);
  }

  public static @Nullable Object state(Object entry) {
    return UNSAFE.getObject(entry, STATE);
  }

  public static @Nullable Object next(Object entry) {
    return UNSAFE.getObject(entry, NEXT);
  }
}
