package dev.tidemark.flink.release;

import org.apache.flink.runtime.execution.Environment;

/** What only some patches of Flink 1.20 ask of a task's environment. */
public interface ReleaseEnvironment extends Environment {
  /**
   * Flink asks from 1.20.6 on, to see whether a forward edge must deal its records round. That
   * matters only to a task with several receivers.
   */
  default int getWriterConsumerParallelism(int index) {
    return getWriter(index).getNumberOfSubpartitions()
        * getTaskInfo().getNumberOfParallelSubtasks();
  }
}
