package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Total;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Numbers the firings of one stage's windows, and keeps what shows of each only later. */
final class Firings {
  private final BitSet emittedOnce = new BitSet();
  private final Int2ObjectOpenHashMap<Total> successors = new Int2ObjectOpenHashMap<>();
  private int count;

  int next() {
    return count++;
  }

  /** The job has emitted so many records for it by now. */
  void emitted(int firing, int records) {
    emittedOnce.set(firing, records == 1);
  }

  boolean hasOneRecord(int firing) {
    return emittedOnce.get(firing);
  }

  /** Only told if the contract {@link Wiring#followsSessions}. */
  void replace(int firing, Total later) {
    successors.put(firing, later);
  }

  @Nullable Total after(int firing) {
    return successors.get(firing);
  }
}
