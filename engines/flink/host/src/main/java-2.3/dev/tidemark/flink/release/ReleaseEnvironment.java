package dev.tidemark.flink.release;

import org.apache.flink.runtime.checkpoint.channel.ChannelStateWriter;
import org.apache.flink.runtime.execution.Environment;

/** What only Flink 2.3 asks of a task's environment. */
public interface ReleaseEnvironment extends Environment {
  @Override
  default ChannelStateWriter getChannelStateWriter() {
    return ChannelStateWriter.NO_OP;
  }

  @Override
  default void setChannelStateWriter(ChannelStateWriter writer) {}

  /**
   * Flink asks from 2.2.2 and 2.3.1 on, to see whether a forward edge must deal its records round.
   * That matters only to a task with several receivers.
   */
  default int getWriterConsumerParallelism(int index) {
    return getWriter(index).getNumberOfSubpartitions()
        * getTaskInfo().getNumberOfParallelSubtasks();
  }
}
