package dev.tidemark.guard;

import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;

/**
 * The records behind a guard. An operator with one input reads them in the guard's own task. One
 * with two cannot be chained to the guard, so it reads them through a shuffle by key.
 */
final class GuardedStream<T, K> extends KeyedStream<T, K> {
  private final SingleOutputStreamOperator<T> guard;

  GuardedStream(SingleOutputStreamOperator<T> guard, KeyedStream<T, K> unguarded) {
    super(guard, unguarded.getKeySelector(), unguarded.getKeyType());
    this.guard = guard;
    AsyncState.copy(unguarded, this);
  }

  @Override
  @SuppressWarnings("unchecked") // DataStream.transform gives only these two kinds.
  protected <R> SingleOutputStreamOperator<R> doTransform(
      String name, TypeInformation<R> type, StreamOperatorFactory<R> factory) {
    KeyedStream<T, K> forward =
        DataStreamUtils.reinterpretAsKeyedStream(guard, getKeySelector(), getKeyType());
    AsyncState.copy(this, forward);
    return factory instanceof OneInputStreamOperatorFactory
        ? forward.transform(name, type, (OneInputStreamOperatorFactory<T, R>) factory)
        : forward.transform(
            name,
            type,
            (OneInputStreamOperator<T, R>) ((SimpleOperatorFactory<R>) factory).getOperator());
  }
}
