package dev.tidemark.flink.kafka.broker;

import dev.tidemark.api.Store;
import dev.tidemark.api.StoreException;
import dev.tidemark.flink.kafka.broker.BrokerException.Code;
import dev.tidemark.sim.spi.BackingStore;
import dev.tidemark.sim.spi.RepeatedCommit;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What Kafka's transaction coordinator keeps for one id. Each Kafka transaction is one transaction
 * of the store, so that committed rows are what a read-committed consumer sees.
 *
 * <pre>
 * any state  ── init ────────▶ EMPTY, in a new epoch; an ongoing transaction is aborted
 * any state  ── first write ─▶ ONGOING
 * ONGOING    ── end ─────────▶ COMMITTED or ABORTED; the same end may be repeated
 * ONGOING    ── time-out ────▶ ABORTED, in a new epoch
 * </pre>
 *
 * <p>An end of version 2 also starts a new epoch, so only a request of version 2 can repeat it. No
 * request can repeat an end after which its producer has moved to version 2.
 */
final class TransactionalId {
  private enum State {
    EMPTY,
    ONGOING,
    COMMITTED,
    ABORTED
  }

  final String name;
  private final String nameInStore;
  private final Set<String> topics = new HashSet<>();
  private @Nullable String lastTopic;
  private ProducerEpoch current;

  /** The epoch that version 2 has closed after an end, until the id is used again. */
  private @Nullable ProducerEpoch ended;

  private State state = State.EMPTY;
  private long timeoutMillis;
  private long deadlineMillis;
  private long ownerStart;
  private int begun;
  private String storeTransaction;
  private BackingStore.@Nullable RecordWriter writer;

  TransactionalId(String name, String nameInStore, long producerId) {
    this.name = name;
    this.nameInStore = nameInStore;
    this.storeTransaction = nameInStore;
    this.current = new ProducerEpoch(producerId, (short) -1);
  }

  /** The store's name for the latest transaction under this id. */
  String storeTransaction() {
    return storeTransaction;
  }

  boolean isNamed(String id) {
    return name.equals(id);
  }

  ProducerEpoch current() {
    return current;
  }

  /** All that it has ever written to. */
  Set<String> topics() {
    return topics;
  }

  boolean isOngoing() {
    return state == State.ONGOING;
  }

  /**
   * Real Kafka lets any producer take an id, so a request from a replaced task can abort its
   * successor's prepared transaction. No job can guard against that, so it is left out.
   *
   * @param start rises with every start of the job
   */
  ProducerEpoch init(BackingStore store, long transactionTimeoutMillis, long start) {
    if (start < ownerStart) {
      throw new BrokerException(Code.PRODUCER_FENCED, "A later attempt has taken " + name + ".");
    }
    ownerStart = start;
    if (isOngoing()) {
      abortAndFence(store);
    }
    bumpEpoch();
    state = State.EMPTY;
    timeoutMillis = transactionTimeoutMillis;
    return current;
  }

  BackingStore.RecordWriter writer(
      BackingStore store, ProducerEpoch producer, String topic, long nowMillis) {
    admit(store, producer, nowMillis);
    if (!topic.equals(lastTopic)) {
      topics.add(topic);
      lastTopic = topic;
    }
    if (writer == null) {
      storeTransaction = begun++ == 0 ? nameInStore : nameInStore + "#" + begun;
      writer = store.begin(storeTransaction);
      deadlineMillis = nowMillis + timeoutMillis;
      state = State.ONGOING;
      ended = null;
    }
    return writer;
  }

  /** Acknowledges all writes so far. Kafka has no other first phase. */
  void flush(BackingStore store, ProducerEpoch producer, long nowMillis) {
    admit(store, producer, nowMillis);
    if (isOngoing()) {
      fenceIfExpired(store, () -> store.prepare(storeTransaction));
    }
  }

  /** Another producer has resumed the transaction. What its sender never flushed is not in it. */
  void loseUnflushed(BackingStore store) {
    if (isOngoing() && store.state(storeTransaction) == Store.State.OPEN) {
      store.abort(storeTransaction);
      storeTransaction += " without its unflushed records";
      writer = store.begin(storeTransaction);
    }
  }

  /** Returns the epoch of the producer's next transaction. */
  ProducerEpoch end(
      BackingStore store,
      ProducerEpoch producer,
      boolean commit,
      boolean version2,
      long nowMillis) {
    boolean repeats = version2 && producer.equals(ended) && state != State.EMPTY;
    if (!repeats) {
      admit(store, producer, nowMillis);
    }
    State wanted = commit ? State.COMMITTED : State.ABORTED;
    if (state == wanted) {
      return current;
    }
    if (!isOngoing()) {
      throw new BrokerException(
          Code.INVALID_TXN_STATE, "Transaction " + name + " is " + state + ", not " + wanted + ".");
    }
    if (commit) {
      fenceIfExpired(store, () -> commit(store));
    } else {
      store.abort(storeTransaction);
    }
    writer = null;
    state = wanted;
    if (version2) {
      closeEpoch();
    }
    return current;
  }

  /** Raises the epoch of a producer that has just ended its transaction, if the id is still its. */
  ProducerEpoch moveToVersion2(ProducerEpoch producer) {
    if (!producer.equals(current) || isOngoing()) {
      return producer;
    }
    closeEpoch();
    state = State.EMPTY;
    return current;
  }

  private void closeEpoch() {
    ProducerEpoch closed = current;
    bumpEpoch();
    ended = closed;
  }

  private void commit(BackingStore store) {
    if (store.state(storeTransaction) == Store.State.OPEN) {
      store.prepare(storeTransaction);
    }
    store.commit(storeTransaction);
  }

  /** A fault may expire the store's transaction, which is a time-out that came early. */
  private void fenceIfExpired(BackingStore store, Runnable call) {
    try {
      call.run();
    } catch (StoreException expired) {
      abortAndFence(store);
      throw new BrokerException(Code.PRODUCER_FENCED, "Transaction " + name + " has timed out.");
    }
  }

  /** Time-outs are applied when the id is next used, since nobody can tell the difference. */
  private void admit(BackingStore store, ProducerEpoch producer, long nowMillis) {
    if (isOngoing() && nowMillis > deadlineMillis) {
      store.expire(storeTransaction);
      abortAndFence(store);
      throw new BrokerException(
          Code.PRODUCER_FENCED,
          "Transaction %s has timed out: it was open for %d ms, and transaction.timeout.ms is %d."
              .formatted(name, nowMillis - deadlineMillis + timeoutMillis, timeoutMillis));
    }
    if (producer.producerId() != current.producerId()) {
      throw new BrokerException(
          Code.INVALID_PRODUCER_ID_MAPPING,
          "Producer " + producer.producerId() + " does not own the id " + name + ".");
    }
    if (producer.equals(ended)) {
      throw new BrokerException(Code.PRODUCER_FENCED, RepeatedCommit.fence(name, producer.epoch()));
    }
    if (producer.epoch() != current.epoch()) {
      throw new BrokerException(
          Code.PRODUCER_FENCED,
          "Epoch %d of %s is fenced by epoch %d: the transaction timed out, or another producer took the id."
              .formatted(producer.epoch(), name, current.epoch()));
    }
  }

  void abortAndFence(BackingStore store) {
    store.abort(storeTransaction);
    writer = null;
    state = State.ABORTED;
    bumpEpoch();
  }

  private void bumpEpoch() {
    ended = null;
    current = new ProducerEpoch(current.producerId(), (short) (current.epoch() + 1));
  }
}
