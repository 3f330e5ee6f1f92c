package dev.tidemark.flink.kafka.source;

import dev.tidemark.api.Partition;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.taps.OrderTap;
import dev.tidemark.taps.Place;
import java.util.function.Supplier;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.SourceOutput;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/**
 * A partition that a reader has, as the oracle sees it read. Its elements go to an output of their
 * own, which is how Flink runs the job's watermark strategy for each partition.
 */
final class OpenPartition<T> implements Collector<T>, SourceOutput<T> {
  final LogSplit split;
  final Partition records;
  final long firstOffset;

  /** Or the split's marker, until a record has been read. */
  long nextOffset;

  boolean paused;
  boolean released;
  boolean timeEnded;

  /** Whether the connector's own reader has said that it is at its stopping offset. */
  boolean stopped;

  private final RunningTask task;
  private final SourceOutput<T> output;
  private final @Nullable Supplier<Place> places;
  private @Nullable Place place;
  private long timestamp;

  OpenPartition(
      RunningTask task,
      LogSplit split,
      long firstOffset,
      Partition records,
      SourceOutput<T> output) {
    this.task = task;
    this.split = split;
    this.firstOffset = firstOffset;
    this.records = records;
    this.output = output;
    nextOffset = split.offset();
    OrderTap order = task.order();
    places = order == null ? null : order.partitionOf(split.input());
  }

  long position() {
    return Math.max(firstOffset, nextOffset);
  }

  /** Moves to the next record of this step's share, and makes it the one in the task's hands. */
  boolean take() {
    if (!records.next()) {
      return false;
    }
    task.recordArrives();
    timestamp = records.timestamp();
    place = places == null ? null : places.get();
    task.setLineage(records.lineage());
    return true;
  }

  /** The element gets the record's timestamp, as Kafka's emitter gives it. */
  @Override
  public void collect(T element) {
    collect(element, timestamp);
  }

  @Override
  public void collect(T element, long itsTimestamp) {
    // A decoder may emit several elements, and the chain may have changed the register.
    task.setLineage(records.lineage());
    task.setPlace(place);
    output.collect(element, itsTimestamp);
  }

  @Override
  public void emitWatermark(Watermark watermark) {
    output.emitWatermark(watermark);
  }

  @Override
  public void markIdle() {
    output.markIdle();
  }

  @Override
  public void markActive() {
    output.markActive();
  }

  @Override
  public void close() {}
}
