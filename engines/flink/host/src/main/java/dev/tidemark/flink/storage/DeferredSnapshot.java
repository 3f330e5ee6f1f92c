package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.lineage.CellSerializer;
import dev.tidemark.sim.spi.EngineFailure;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of Flink's heap backend whose bytes are written only if a task restores it. Until then
 * Flink's copy-on-write keeps it as it was. That is for large states of numbers and strings, such
 * as a deduplication's ids, where no serializer of the job's has anything to show.
 */
@SuppressWarnings("serial") // It never leaves the JVM.
public final class DeferredSnapshot extends LocalSnapshot {
  /** A smaller state is cheap to write. So each state is still written while it is small. */
  static final int FEWEST_ENTRIES = 20_000;

  private @Nullable Callable<KeyedStateHandle> writing;
  private @Nullable KeyedStateHandle written;

  DeferredSnapshot(KeyGroupRange range, Callable<KeyedStateHandle> writing) {
    super(range);
    this.writing = writing;
  }

  /** SQL changes the rows that are its values, but never one that is a key. */
  static boolean arePlainKeys(TypeSerializer<?> keys) {
    return isPlain(keys) || TableInternals.isRowSerializer(keys);
  }

  /** Whether Flink's own code writes these values, which nobody can change. */
  static boolean isPlain(TypeSerializer<?> serializer) {
    return serializer instanceof CellSerializer<?> cells
        ? isPlain(cells.values())
        : NumberKind.writtenBy(serializer) != NumberKind.NONE
            || serializer instanceof StringSerializer
            || serializer instanceof VoidNamespaceSerializer
            || serializer.getClass() == TimeWindow.Serializer.class;
  }

  /** Turns the snapshot into bytes now, and lets go of the backend's entries. */
  public KeyedStateHandle serialize() {
    if (writing != null) {
      try {
        written = writing.call();
      } catch (RuntimeException e) {
        throw e;
      } catch (Exception e) {
        throw new EngineFailure("A snapshot of numbers and strings cannot be written.", e);
      }
      writing = null;
    }
    return Objects.requireNonNull(written);
  }

  /** Each task that restores asks for its share, and so gets a handle of Flink's. */
  @Override
  public @Nullable KeyedStateHandle getIntersection(KeyGroupRange other) {
    return range.getIntersection(other).getNumberOfKeyGroups() == 0
        ? null
        : serialize().getIntersection(other);
  }
}
