package org.apache.kafka.clients.producer;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.kafka.broker.BrokerException;
import dev.tidemark.flink.kafka.broker.Connection;
import dev.tidemark.flink.kafka.broker.Receipt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One record's future. Waiting for it flushes its partition, as no thread of the producer's would.
 */
final class SentRecord implements Future<RecordMetadata>, Receipt {
  /**
   * What all of one producer's records share.
   *
   * @param ofTheJob false for a connector's producer
   * @param later takes the report of such a producer's expired record
   */
  record Origin(
      RunningTask task,
      RecordPath<?, ?> path,
      Connection connection,
      Consumer<RecordMetadata> flush,
      boolean ofTheJob,
      Consumer<Runnable> later) {}

  /** Far more than a job asks that only looks over its futures now and then. */
  private static final int POLLS_OF_A_WAIT = 100_000;

  private final Origin origin;
  private final RecordMetadata metadata;
  private final @Nullable Callback callback;
  private @Nullable KafkaException error;
  private boolean done;
  private int polls;
  private long waitedMillis;

  SentRecord(Origin origin, RecordMetadata metadata, @Nullable Callback callback) {
    this.origin = origin;
    this.metadata = metadata;
    this.callback = callback;
  }

  @Override
  public void settle(@Nullable BrokerException expired) {
    KafkaException outcome = expired == null ? null : new TimeoutException(expired.getMessage());
    if (expired == null || origin.ofTheJob) {
      report(outcome);
    } else {
      origin.later.accept(() -> report(outcome));
    }
  }

  /** A callback may leave mail for its task, which then needs a step. */
  void report(@Nullable KafkaException outcome) {
    RunningTask before = RunningTask.enter(origin.task);
    try {
      complete(outcome);
    } finally {
      RunningTask.enter(before);
    }
    if (outcome != null || origin.ofTheJob) {
      origin.task.host().wake();
    }
  }

  void complete(@Nullable KafkaException outcome) {
    error = outcome;
    done = true;
    origin.path.acknowledge(metadata, outcome);
    try {
      if (callback != null) {
        callback.onCompletion(metadata, outcome);
      }
    } catch (RuntimeException loggedByKafka) {
      // A callback runs on the producer's thread, so what it throws never reaches the task.
    }
  }

  @Override
  public RecordMetadata get() throws ExecutionException {
    if (!done) {
      origin.flush.accept(metadata);
    }
    if (!done) {
      throw new ExecutionException(new KafkaException("The producer was closed forcefully."));
    }
    if (error != null) {
      throw new ExecutionException(error);
    }
    return metadata;
  }

  @Override
  public RecordMetadata get(long timeout, TimeUnit unit)
      throws ExecutionException, java.util.concurrent.TimeoutException {
    if (!done && !isAnsweredAfter(unit.toMillis(timeout))) {
      throw new java.util.concurrent.TimeoutException(
          "Timeout after waiting for " + unit.toMillis(timeout) + " ms.");
    }
    return get();
  }

  private boolean isAnsweredAfter(long millis) {
    boolean first = waitedMillis == 0;
    waitedMillis = Connection.after(waitedMillis, millis);
    return first
        ? origin.connection.answersFirstWait(waitedMillis)
        : origin.connection.answersWithin(waitedMillis);
  }

  @Override
  public boolean isDone() {
    if (!done && ++polls == POLLS_OF_A_WAIT) {
      polls = 0;
      origin.flush.accept(metadata);
    }
    return done;
  }

  @Override
  public boolean cancel(boolean interrupt) {
    return false;
  }

  @Override
  public boolean isCancelled() {
    return false;
  }
}
