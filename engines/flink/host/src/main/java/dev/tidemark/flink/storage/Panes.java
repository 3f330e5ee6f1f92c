package dev.tidemark.flink.storage;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operator's panes by namespace, by open addressing. SQL's sessions make and drop a pane for
 * each record, so the hashes lie in an array of their own, and a look-up reads no pane but the
 * right one.
 */
final class Panes {
  private static final int FREE = 0;

  private int[] hashes = new int[8];
  private @Nullable Pane[] panes = new Pane[8];
  private int size;
  private long made;

  boolean isEmpty() {
    return size == 0;
  }

  @Nullable Pane get(Object namespace) {
    int hash = hashOf(namespace);
    for (int at = home(hash); hashes[at] != FREE; at = after(at)) {
      if (hashes[at] == hash && namespace.equals(Objects.requireNonNull(panes[at]).namespace)) {
        return panes[at];
      }
    }
    return null;
  }

  /** Makes the pane of a namespace that has none. */
  Pane add(Object namespace) {
    if (++size * 2 > hashes.length) {
      grow();
    }
    Pane pane = new Pane(namespace, hashOf(namespace), made++);
    put(pane.hash, pane);
    return pane;
  }

  private void grow() {
    int[] oldHashes = hashes;
    @Nullable Pane[] oldPanes = panes;
    hashes = new int[2 * oldHashes.length];
    panes = new Pane[hashes.length];
    for (int at = 0; at < oldHashes.length; at++) {
      if (oldHashes[at] != FREE) {
        put(oldHashes[at], oldPanes[at]);
      }
    }
  }

  private void put(int hash, @Nullable Pane pane) {
    int at = home(hash);
    while (hashes[at] != FREE) {
      at = after(at);
    }
    hashes[at] = hash;
    panes[at] = pane;
  }

  @SuppressWarnings("ReferenceEquality")
  void remove(Pane pane) {
    int gap = home(pane.hash);
    while (panes[gap] != pane) {
      gap = after(gap);
    }
    // An entry behind the gap moves up if it has passed over it.
    for (int at = after(gap); hashes[at] != FREE; at = after(at)) {
      if (steps(home(hashes[at]), at) >= steps(gap, at)) {
        hashes[gap] = hashes[at];
        panes[gap] = panes[at];
        gap = at;
      }
    }
    hashes[gap] = FREE;
    panes[gap] = null;
    size--;
  }

  List<Pane> oldestFirst() {
    return Arrays.stream(panes)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(pane -> pane.serial))
        .toList();
  }

  private static int hashOf(Object namespace) {
    return KeyIndex.spread(namespace.hashCode()) | Integer.MIN_VALUE;
  }

  private int home(int hash) {
    return hash & (hashes.length - 1);
  }

  private int after(int at) {
    return home(at + 1);
  }

  private int steps(int from, int to) {
    return home(to - from);
  }
}
