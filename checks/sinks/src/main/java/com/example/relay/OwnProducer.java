package com.example.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes with a producer of its own, and makes sure of its records in the way that is named. */
@SuppressWarnings({"NullAway.Init", "ThreadPriorityCheck"})
final class OwnProducer extends ProcessFunction<String, String> implements CheckpointedFunction {
  private static final long serialVersionUID = 1;
  private static final int PERMITS = 5;

  private final String how;
  private transient KafkaProducer<String, String> producer;
  private transient Semaphore room;
  private transient CountDownLatch lastAnswer;
  private transient List<Future<?>> receipts;
  private transient AtomicReference<Exception> failure;

  OwnProducer(String how) {
    this.how = how;
  }

  @Override
  public void initializeState(FunctionInitializationContext context) {
    producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", "kafka:9092"),
            new StringSerializer(),
            new StringSerializer());
    room = new Semaphore(how.equals("semaphore") ? PERMITS : Integer.MAX_VALUE);
    lastAnswer = new CountDownLatch(0);
    receipts = new ArrayList<>();
    failure = new AtomicReference<>();
  }

  @Override
  public void processElement(String row, Context context, Collector<String> out) throws Exception {
    room.acquire();
    CountDownLatch answer = new CountDownLatch(1);
    lastAnswer = answer;
    var receipt =
        producer.send(
            new ProducerRecord<>("relayed", how.startsWith("last") ? row : null, row),
            (metadata, error) -> {
              failure.compareAndSet(null, error);
              room.release();
              answer.countDown();
            });
    receipts.add(receipt);
    if (how.equals("future")) {
      receipt.get();
    }
    if (how.equals("asks")) {
      while (!receipt.isDone()) {}
    }
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    switch (how) {
      case "flush", "ignores" -> producer.flush();
      case "semaphore" -> {
        room.acquire(PERMITS);
        room.release(PERMITS);
      }
      case "polls" -> {
        while (room.availablePermits() < Integer.MAX_VALUE) {
          Thread.sleep(10);
        }
      }
      case "yields" -> {
        while (room.availablePermits() < Integer.MAX_VALUE) {
          Thread.yield();
        }
      }
      case "spins" -> {
        while (room.availablePermits() < Integer.MAX_VALUE) {
          Thread.onSpinWait();
        }
      }
      case "loops" -> {
        while (room.availablePermits() < Integer.MAX_VALUE) {}
      }
      case "sleeps" -> Thread.sleep(100);
      case "last-future" -> {
        if (!receipts.isEmpty()) {
          receipts.get(receipts.size() - 1).get();
        }
      }
      case "last-latch" -> lastAnswer.await();
      case "tries" -> {
        if (room.tryAcquire(Integer.MAX_VALUE, 1, TimeUnit.SECONDS)) {
          room.release(Integer.MAX_VALUE);
        }
      }
      case "keeps-trying" -> {
        while (!room.tryAcquire(Integer.MAX_VALUE, 1, TimeUnit.SECONDS)) {}
        room.release(Integer.MAX_VALUE);
      }
      case "gives-up", "times-out" -> awaitEachForASecond();
      default -> {}
    }
    receipts.clear();
    if (failure.get() != null && !how.equals("ignores")) {
      throw failure.get();
    }
  }

  private void awaitEachForASecond() throws Exception {
    try {
      for (Future<?> receipt : receipts) {
        receipt.get(1, TimeUnit.SECONDS);
      }
    } catch (TimeoutException slow) {
      if (how.equals("times-out")) {
        throw slow;
      }
    }
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close();
    }
  }
}
