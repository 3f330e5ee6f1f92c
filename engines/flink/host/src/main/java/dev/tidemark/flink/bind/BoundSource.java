package dev.tidemark.flink.bind;

import java.util.List;
import java.util.function.ToIntFunction;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * A source that reads the simulated log inside Flink's own source operator, so that the job's
 * watermark strategy runs for each split. It has no enumerator: splits are handed out at a start
 * with no checkpoint, and after that Flink restores and redistributes them as operator state.
 *
 * <p>Its reader emits records until the task has mail, each after {@link RunningTask#setLineage}.
 * When no partition gives a record it returns {@code NOTHING_AVAILABLE}, with {@link
 * RunningTask#nextStep()} as its availability. Once all its partitions are finished it returns
 * {@code END_OF_INPUT}.
 */
public interface BoundSource<T, S extends SourceSplit> extends Source<T, S, Void> {
  /** The contract's inputs that it reads. */
  List<String> topics();

  /** Its watermarks in the place of a SourceFunction, which has no strategy outside itself. */
  WatermarkStrategy<T> watermarks();

  /** Whether the real source's readers that have no partition say at once that they are idle. */
  boolean spareReadersAreIdle();

  /** How many of so many readers get none of its partitions, given those of each input. */
  int spareReaders(int readers, ToIntFunction<String> partitions);

  /** Whether the real source ends, by its own settings or by the spec's word. */
  boolean endsInProduction();

  /** Whether a start with no checkpoint may begin later than the first record. */
  boolean startMoves();

  /** Called as the task, after its reader has started. */
  List<S> initialSplits();

  @Override
  default Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  default SplitEnumerator<S, Void> createEnumerator(SplitEnumeratorContext<S> context) {
    throw new UnsupportedOperationException("the host assigns a bound source's splits");
  }

  @Override
  default SplitEnumerator<S, Void> restoreEnumerator(
      SplitEnumeratorContext<S> context, Void checkpoint) {
    return createEnumerator(context);
  }

  @Override
  default SimpleVersionedSerializer<Void> getEnumeratorCheckpointSerializer() {
    throw new UnsupportedOperationException("a bound source has no enumerator");
  }
}
