package dev.tidemark.flink.network;

import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Outlet;
import dev.tidemark.taps.Place;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.event.AbstractEvent;
import org.apache.flink.runtime.io.network.api.CheckpointBarrier;
import org.apache.flink.runtime.io.network.api.EndOfData;
import org.apache.flink.runtime.io.network.api.StopMode;
import org.apache.flink.runtime.io.network.api.writer.ResultPartitionWriter;
import org.apache.flink.runtime.io.network.partition.BufferAvailabilityListener;
import org.apache.flink.runtime.io.network.partition.ResultPartitionID;
import org.apache.flink.runtime.io.network.partition.ResultSubpartitionIndexSet;
import org.apache.flink.runtime.io.network.partition.ResultSubpartitionView;
import org.apache.flink.runtime.metrics.groups.TaskIOMetricGroup;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamElement;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/** The channels of one outgoing edge, each with the parcel that is being filled for it. */
final class ParcelOutlets implements ResultPartitionWriter {
  private static final int MAX_ELEMENTS = 4096;
  private static final int MIN_CAPACITY = 4;
  private static final ResultPartitionID ID = new ResultPartitionID();

  private final List<? extends Outlet> outlets;
  private final @Nullable Parcel[] open;
  private final int keyGroups;

  /** For a parcel that begins with a record. It follows the sizes of the last few. */
  private int capacity = MIN_CAPACITY;

  private @Nullable Watermark lastWatermark;
  private boolean ended;

  ParcelOutlets(List<? extends Outlet> outlets, int keyGroups) {
    this.outlets = outlets;
    this.keyGroups = keyGroups;
    open = new Parcel[outlets.size()];
  }

  void add(int channel, StreamElement element, long lineage, long time, int keyHash) {
    Parcel parcel = parcel(channel, element instanceof StreamRecord<?> ? capacity : MIN_CAPACITY);
    parcel.add(element, lineage, time, keyHash);
    if (parcel.size == MAX_ELEMENTS) {
      flush(channel);
    }
  }

  void placeNext(int channel, Place place) {
    parcel(channel, capacity).placeNext(place);
  }

  void addAttributes(int channel, StreamElement attributes) {
    parcel(channel, MIN_CAPACITY).hasAttributes = true;
    add(channel, attributes, 0, 0, 0);
  }

  private Parcel parcel(int channel, int room) {
    Parcel parcel = open[channel];
    if (parcel == null) {
      parcel = new Parcel(room);
      open[channel] = parcel;
    }
    return parcel;
  }

  @Override
  public void broadcastEvent(AbstractEvent event, boolean priority) {
    for (int channel = 0; channel < open.length; channel++) {
      parcel(channel, MIN_CAPACITY).event = event;
      flush(channel);
    }
  }

  @Override
  public void notifyEndOfData(StopMode mode) {
    ended = true;
    for (int channel = 0; channel < open.length; channel++) {
      parcel(channel, MIN_CAPACITY).lastWatermark = lastWatermark;
    }
    broadcastEvent(new EndOfData(mode), false);
  }

  /** Keeps a watermark to send it with the end of data. False if that has been sent. */
  boolean keepForTheEnd(Watermark watermark) {
    lastWatermark = watermark;
    return !ended;
  }

  @Override
  public void flushAll() {
    for (int channel = 0; channel < open.length; channel++) {
      flush(channel);
    }
  }

  @Override
  public void flush(int channel) {
    Parcel parcel = open[channel];
    if (parcel == null) {
      return;
    }
    open[channel] = null;
    if (parcel.size > MIN_CAPACITY) {
      capacity = (3 * capacity + Math.min(parcel.size + parcel.size / 2, 512)) / 4;
    }
    if (parcel.event instanceof CheckpointBarrier barrier) {
      outlets.get(channel).sendBarrier(parcel, parcel.digest, barrier.getId());
    } else {
      outlets.get(channel).send(parcel, parcel.digest);
    }
  }

  /** The simulator applies backpressure, by giving the task no input. */
  @Override
  public CompletableFuture<?> getAvailableFuture() {
    return AVAILABLE;
  }

  @Override
  public int getNumberOfSubpartitions() {
    return open.length;
  }

  @Override
  public int getNumTargetKeyGroups() {
    return keyGroups;
  }

  @Override
  public ResultPartitionID getPartitionId() {
    return ID;
  }

  @Override
  public CompletableFuture<Void> getAllDataProcessedFuture() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void emitRecord(ByteBuffer record, int channel) {
    throw noBytes();
  }

  @Override
  public void broadcastRecord(ByteBuffer record) {
    throw noBytes();
  }

  @Override
  public ResultSubpartitionView createSubpartitionView(
      ResultSubpartitionIndexSet channels, BufferAvailabilityListener listener) {
    throw noBytes();
  }

  private static EngineFailure noBytes() {
    return new EngineFailure("Simulated channels carry parcels, not buffers.");
  }

  @Override
  public boolean isFinished() {
    return false;
  }

  @Override
  public boolean isReleased() {
    return false;
  }

  @Override
  public void setup() {}

  @Override
  public void setMaxOverdraftBuffersPerGate(int buffers) {}

  @Override
  public void alignedBarrierTimeout(long checkpoint) {}

  @Override
  public void abortCheckpoint(long checkpoint, CheckpointException cause) {}

  @Override
  public void setMetricGroup(TaskIOMetricGroup metrics) {}

  @Override
  public void fail(@Nullable Throwable cause) {}

  @Override
  public void finish() {}

  @Override
  public void release(Throwable cause) {}

  @Override
  public void close() {}
}
