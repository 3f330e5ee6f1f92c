package dev.tidemark.sim;

import static dev.tidemark.taps.Invariant.check;

import dev.tidemark.api.Store.State;
import dev.tidemark.api.StoreException;
import dev.tidemark.sim.trace.Trace;
import dev.tidemark.taps.RowSpill;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import dev.tidemark.taps.Witness;
import dev.tidemark.verdict.Happening;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The store itself, which outlives every task. Committed rows go to the witness and are not kept.
 *
 * <pre>
 * UNKNOWN → OPEN → PREPARED → COMMITTED     (an open one may be committed directly)
 *             └───────┴─────→ ABORTED → OPEN
 * </pre>
 */
final class TransactionalStore {
  /** One life of a transaction id. */
  static final class Transaction {
    final String id;
    final TaskPlacement owner;
    final Deque<Rows> rows = new ArrayDeque<>(1);
    State state = State.OPEN;

    Transaction(String id, TaskPlacement owner) {
      this.id = id;
      this.owner = owner;
    }

    boolean takesRows() {
      return state == State.OPEN || state == State.PREPARED;
    }
  }

  private record Size(int rows, int bytes) {}

  private final Map<String, Transaction> transactions = new LinkedHashMap<>();
  private final Map<Integer, Size> lastSizes = new HashMap<>();

  /** The open and prepared ones, and some that have been resolved since the last checkpoint. */
  private final List<Transaction> unresolved = new ArrayList<>();

  final Map<String, String> markers = new HashMap<>();
  final LateCalls lateCalls;
  final OutsideRows outside = new OutsideRows();

  private final List<Rows> aborted = new ArrayList<>();
  private final Scheduler clock;
  private final Recorder recorder;
  private final Witness witness;
  private final RowSpill spill;
  private @Nullable VirtualMachineError breakdown;
  private long writes;
  private long writesAtTheEnd = Long.MAX_VALUE;

  TransactionalStore(Scheduler clock, Recorder recorder, Witness witness, RowSpill spill) {
    this.spill = spill;
    this.clock = clock;
    this.recorder = recorder;
    this.witness = witness;
    lateCalls = new LateCalls(clock);
  }

  Transaction begin(String id, TaskPlacement caller) {
    Transaction transaction = transactions.get(id);
    if (transaction == null || transaction.state == State.ABORTED) {
      check(
          transaction == null || transaction.rows.isEmpty(),
          "an aborted transaction holds no rows",
          id);
      transaction = new Transaction(id, caller);
      transactions.put(id, transaction);
      unresolved.add(transaction);
    }
    return transaction;
  }

  /** Has room for as many rows as the output's last batch had, which it tends to need. */
  Rows newRows(int output, String transaction, Stretch stretch) {
    Size last = lastSizes.getOrDefault(output, new Size(0, 0));
    return new Rows(output, transaction, stretch, last.rows, last.bytes);
  }

  /**
   * Sets a full batch aside until it is published or given up. This runs inside the pipeline's call
   * to write, which must not learn of a full disk, so that is kept for the next checkpoint.
   */
  void filled(Rows rows) {
    noteSize(rows);
    try {
      rows.setAside(spill);
    } catch (VirtualMachineError notThePipelines) {
      breakdown = notThePipelines;
    }
  }

  private void noteSize(Rows rows) {
    lastSizes.put(rows.output(), new Size(rows.size(), rows.byteCount()));
  }

  long nextSequence() {
    return writes++;
  }

  void endBegins() {
    writesAtTheEnd = writes;
  }

  State state(String id) {
    Transaction transaction = transactions.get(id);
    return transaction == null ? State.UNKNOWN : transaction.state;
  }

  void prepare(String id, TaskPlacement caller) {
    Transaction transaction = require(id);
    if (transaction.state == State.OPEN) {
      transaction.state = State.PREPARED;
      transaction.rows.forEach(this::noteSize);
      recorder.happened(Happening.Kind.PREPARE, caller, 0, id);
    }
  }

  void commit(String id, TaskPlacement caller) {
    Transaction transaction = require(id);
    if (transaction.state != State.COMMITTED) {
      transaction.state = State.COMMITTED;
      recorder.happened(Happening.Kind.COMMIT, caller, 0, id);
      // Each batch is let go as it is published, or all would be back in memory at the end.
      for (Rows rows; (rows = transaction.rows.poll()) != null; ) {
        publish(rows, caller);
      }
    }
  }

  void abort(String id, TaskPlacement caller) {
    Transaction transaction = transactions.get(id);
    if (transaction != null && transaction.takesRows()) {
      transaction.state = State.ABORTED;
      recorder.happened(Happening.Kind.ABORT, caller, 0, id);
      transaction.rows.forEach(rows -> rows.markAborted(clock.nowMillis()));
      transaction.rows.forEach(witness::aborted);
      aborted.addAll(transaction.rows);
      transaction.rows.clear();
    }
  }

  void expire(String id, TaskPlacement caller) {
    Transaction transaction = transactions.get(id);
    if (transaction != null && transaction.takesRows()) {
      recorder.happened(Happening.Kind.EXPIRE, caller, 0, id);
      abort(id, caller);
    }
  }

  /** Makes rows visible. */
  void publish(Rows rows, TaskPlacement caller) {
    check(!rows.isCommitted(), "rows are published once", rows.transaction());
    check(
        rows.size() == 0 || rows.sequence(rows.size() - 1) < writes,
        "only what was written is published",
        rows.transaction());
    rows.markCommitted(clock.nowMillis());
    rows.markEnd(writesAtTheEnd);
    recorder.trace(Trace.Kind.ROWS, caller, rows.output(), rows.size());
    witness.committed(rows);
  }

  /** As the witness is told with each checkpoint. */
  int oldestUncommitted() {
    if (breakdown != null) {
      throw breakdown;
    }
    unresolved.removeIf(transaction -> !transaction.takesRows());
    int oldest = outside.oldestUnsettled();
    for (Transaction transaction : unresolved) {
      for (Rows rows : transaction.rows) {
        if (rows.stretch().fate() != Stretch.Fate.ROLLED_BACK) {
          oldest = Math.min(oldest, rows.stretch().checkpointsBefore());
        }
      }
    }
    return oldest;
  }

  /** Each run of a task has a placement of its own, which may equal that of its predecessor. */
  @SuppressWarnings("ReferenceEquality")
  void expirePreparedOf(TaskPlacement owner) {
    for (Transaction transaction : transactions.values()) {
      if (transaction.owner == owner && transaction.state == State.PREPARED) {
        expire(transaction.id, owner);
      }
    }
  }

  /** Only a prepared transaction is durable, so no later attempt can commit an open one. */
  void expireIfOpen(String id, Predicate<TaskPlacement> ownerIsGone) {
    Transaction transaction = transactions.get(id);
    if (transaction != null
        && transaction.state == State.OPEN
        && ownerIsGone.test(transaction.owner)) {
      expire(id, transaction.owner);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each attempt has a placement of its own.
  boolean hasPrepared(TaskPlacement owner) {
    return transactions.values().stream()
        .anyMatch(each -> each.owner == owner && each.state == State.PREPARED);
  }

  /** Frees the rows of rolled-back transactions that were aborted, which explain nothing. */
  void forgetRolledBack() {
    Predicate<Rows> rolledBack = rows -> rows.stretch().fate() == Stretch.Fate.ROLLED_BACK;
    aborted.stream().filter(rolledBack).forEach(Rows::discard);
    aborted.removeIf(rolledBack);
  }

  /**
   * Shows the witness what was never committed, and returns a transaction that is still unresolved.
   * One whose rows were all rolled back does not count: a real store would time it out.
   */
  Optional<String> close() {
    aborted.forEach(witness::neverCommitted);
    Optional<String> left = Optional.empty();
    for (Transaction transaction : transactions.values()) {
      for (Rows rows : transaction.rows) {
        check(
            !rows.isCommitted(), "no transaction keeps rows that it has published", transaction.id);
        check(transaction.takesRows(), "a resolved transaction holds no rows", transaction.id);
        check(
            rows.stretch().fate() != Stretch.Fate.UNDECIDED,
            "in the end each history has its fate",
            transaction.id);
        witness.neverCommitted(rows);
        if (rows.stretch().fate() == Stretch.Fate.SURVIVED && left.isEmpty()) {
          left = Optional.of(transaction.id);
        }
      }
    }
    return left;
  }

  private Transaction require(String id) {
    Transaction transaction = transactions.get(id);
    if (transaction == null || transaction.state == State.ABORTED) {
      throw new StoreException(
          StoreException.Reason.REJECTED,
          "transaction " + id + (transaction == null ? " is unknown" : " was aborted or expired"));
    }
    return transaction;
  }
}
