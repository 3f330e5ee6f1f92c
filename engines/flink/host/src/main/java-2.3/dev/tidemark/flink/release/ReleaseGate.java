package dev.tidemark.flink.release;

import java.util.concurrent.CompletableFuture;
import org.apache.flink.runtime.checkpoint.channel.InputChannelInfo;
import org.apache.flink.runtime.io.network.partition.ResultPartitionType;
import org.apache.flink.runtime.io.network.partition.consumer.IndexedInputGate;
import org.apache.flink.runtime.io.network.partition.consumer.InputChannel;

/** What only Flink 2.3 asks of an input gate. */
public abstract class ReleaseGate extends IndexedInputGate {
  @Override
  public void resumeGateConsumption() {
    getChannelInfos().forEach(this::resumeConsumption);
  }

  @Override
  public abstract void resumeConsumption(InputChannelInfo channel);

  @Override
  public ResultPartitionType getConsumedPartitionType() {
    return ResultPartitionType.PIPELINED;
  }

  @Override
  public CompletableFuture<Void> getBufferFilteringCompleteFuture() {
    return getStateConsumedFuture();
  }

  @Override
  public boolean isCheckpointingDuringRecoveryEnabled() {
    return false;
  }

  @Override
  public void setCheckpointingDuringRecoveryEnabled(boolean enabled) {}

  /** Flink asks for this from 2.4 on. */
  public InputChannel getChannel(InputChannelInfo channel) {
    return getChannel(channel.getInputChannelIdx());
  }
}
