package dev.tidemark.flink.internals;

import java.util.List;
import java.util.Set;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.streaming.runtime.tasks.StreamOperatorWrapper;
import org.apache.flink.streaming.runtime.tasks.StreamTask;

/** Keeps the end of the input from some operators of a chain, whose timers then run on. */
public final class ChainEnds {
  private ChainEnds() {}

  /**
   * Flink ends a chain by walking a list of its operators from a field that serves nothing else.
   * That field gets a copy of the list, without the operators of these nodes.
   */
  public static void spare(StreamTask<?, ?> task, Set<Integer> nodes) {
    OperatorChain<?, ?> chain = Reflection.get(task, "operatorChain");
    Object last = null;
    for (StreamOperatorWrapper<?, ?> each : chain.getAllOperators()) {
      if (each.getStreamOperator() instanceof AbstractStreamOperator<?> operator
          && nodes.contains(operator.getOperatorConfig().getVertexID())) {
        continue;
      }
      Object copy = Reflection.blank(StreamOperatorWrapper.class);
      for (String field :
          List.of("wrapped", "processingTimeService", "mailboxExecutor", "isHead")) {
        Reflection.set(copy, field, Reflection.get(each, field));
      }
      if (last == null) {
        Reflection.set(chain, "firstOperatorWrapper", copy);
      } else {
        Reflection.set(last, "next", copy);
      }
      last = copy;
    }
  }
}
