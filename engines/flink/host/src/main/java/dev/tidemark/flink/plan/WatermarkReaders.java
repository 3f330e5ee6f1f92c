package dev.tidemark.flink.plan;

import dev.tidemark.flink.internals.TableInternals;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.KeyedProcessOperator;
import org.apache.flink.streaming.api.operators.ProcessOperator;
import org.apache.flink.streaming.api.operators.StreamFlatMap;
import org.apache.flink.streaming.api.operators.StreamGroupedReduceOperator;
import org.apache.flink.streaming.api.operators.co.CoBroadcastWithNonKeyedOperator;
import org.apache.flink.streaming.api.operators.co.CoProcessOperator;
import org.apache.flink.streaming.api.operators.co.CoStreamFlatMap;
import org.apache.flink.streaming.api.operators.co.CoStreamMap;
import org.apache.flink.streaming.api.operators.co.KeyedCoProcessOperator;

/**
 * A trial sees what a keyed operator or a process function asks of its timer service. This finds
 * the operators that could go by a watermark in some other way, and takes any that it does not know
 * for one.
 */
final class WatermarkReaders {
  private WatermarkReaders() {}

  static boolean anyOutOfSight(StreamGraph graph) {
    return graph.getStreamNodes().stream().anyMatch(WatermarkReaders::mayReadUnseen);
  }

  private static boolean mayReadUnseen(StreamNode node) {
    Object operator = Operators.operator(node);
    if (operator == null || !Operators.mayHoldRecords(node)) {
      return false;
    }
    if (TableOperators.isGenerated(node)) {
      return TableInternals.codeOf(operator).contains("currentWatermark");
    }
    if (TableInternals.owns(operator)) {
      // Those of a process table function run the job's own code.
      return operator.getClass().getName().contains(".process.");
    }
    return !(operator instanceof StreamFlatMap<?, ?>
        || operator instanceof CoStreamMap<?, ?, ?>
        || operator instanceof CoStreamFlatMap<?, ?, ?>
        || operator instanceof StreamGroupedReduceOperator<?>
        || operator.getClass() == ProcessOperator.class
        || operator.getClass() == CoProcessOperator.class
        || operator.getClass() == CoBroadcastWithNonKeyedOperator.class
        || operator.getClass() == KeyedProcessOperator.class
        || operator.getClass() == KeyedCoProcessOperator.class);
  }
}
