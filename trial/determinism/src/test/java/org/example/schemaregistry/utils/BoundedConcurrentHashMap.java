package org.example.schemaregistry.utils;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Has the name and the two methods of the cache in Confluent's client. */
public final class BoundedConcurrentHashMap {
  private BoundedConcurrentHashMap() {}

  /** Plays some uses of two entries, and gives the hits that were noted. */
  public static final class LRU implements Supplier<List<String>> {
    private final List<String> noted = new ArrayList<>();

    public boolean onEntryHit(String entry) {
      return noted.add(entry);
    }

    public void onEntryMiss(String entry) {}

    @Override
    public List<String> get() {
      List.of("a", "a", "b", "a", "a").forEach(this::onEntryHit);
      onEntryMiss("c");
      onEntryHit("a");
      return noted;
    }
  }
}
