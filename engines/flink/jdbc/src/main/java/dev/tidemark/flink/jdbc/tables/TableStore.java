package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.flink.bind.JsonRows;
import dev.tidemark.sim.spi.BackingStore;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.OutsideSystem;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.fields.Cell;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Mirrors one trial's database in the simulator's store, which gets each changed row in its
 * writer's history and shows it at the commit. A null transaction commits at once.
 */
public final class TableStore {
  public final ServerClock clock = new ServerClock();
  public final Rereads rereads = new Rereads();

  /** The statement that creates each output's table. */
  public final Map<String, String> definitions;

  /** By their place in the spec, the statements that make the tables which the job only reads. */
  public final Map<String, String> lookups = new LinkedHashMap<>();

  /** All that any connection has been given. */
  public final Map<String, String> settings = new TreeMap<>();

  /** False if every sink is one function, which commits what it has prepared. */
  public boolean mayHaveCommitters;

  public boolean showsFineDigits;

  /** Is given the output of each row that a statement does not insert, even one that fails. */
  public Consumer<String> onNoRowAdded = output -> {};

  /** The outputs whose judge knows what a deleted row means. */
  public Predicate<String> mayDeleteFrom = output -> false;

  /** The fields of an output that the contract computes by formulas. */
  public final Map<String, List<Cell>> cells = new HashMap<>();

  private final Map<String, Contract.Output> outputs;
  private final TableRows rows;
  private final Set<Integer> stagesThatCommit = new HashSet<>();
  private final Map<String, Boolean> onlyRead = new HashMap<>();
  private int transactions;
  private boolean hasDeleted;

  public TableStore(Map<String, String> definitions, Map<String, Contract.Output> outputs) {
    this.definitions = definitions;
    this.outputs = outputs;
    rows = new TableRows(outputs);
  }

  /** Whose outage keeps a connection from being opened or checked. */
  public OutsideSystem connectedTo() {
    return definitions.isEmpty() ? OutsideSystem.READ_TABLES : OutsideSystem.STORE;
  }

  /** Whose outage fails a query. */
  public OutsideSystem queried() {
    return lookups.isEmpty() ? OutsideSystem.STORE : OutsideSystem.READ_TABLES;
  }

  /** Whether the statements of a table that the job only reads create something of this name. */
  public boolean onlyReads(String name) {
    return onlyRead.computeIfAbsent(
        name,
        first -> {
          Pattern creates = Pattern.compile("(?i)create[^(;]*\\b" + Pattern.quote(name) + "\\b");
          return lookups.values().stream().anyMatch(sql -> creates.matcher(sql).find());
        });
  }

  public Set<String> fieldsOf(String output) {
    Contract.Output terms = outputs.get(output);
    return terms == null ? Set.of() : terms.fields().keySet();
  }

  /** Whether the contract computes a boolean for a column. Empty if no formula tells. */
  public Optional<Boolean> expectsFlag(String output, String column) {
    String field = new JsonRows(fieldsOf(output)).fieldOf(column);
    return cells.getOrDefault(output, List.of()).stream()
        .filter(cell -> cell.name().equals(field))
        .findFirst()
        .map(cell -> cell.value().type().kind() == Type.Kind.BOOLEAN);
  }

  /** In these outputs a row that meets another is shown as a new one. */
  public void showEveryRowOf(Set<String> shownInFull) {
    rows.shownInFull = shownInFull;
  }

  public Transaction begin(TaskHost host) {
    Transaction transaction = new Transaction("sql-" + ++transactions, host);
    host.localStore().begin(transaction.name);
    return transaction;
  }

  /**
   * For a statement that has succeeded.
   *
   * @param onEmptyTable gives what it would propose there. A statement that looks for its row
   *     first, and finds it, proposes nothing
   */
  public void applied(
      Effect effect,
      Supplier<List<@Nullable Object[]>> onEmptyTable,
      long lineage,
      TaskHost host,
      @Nullable Transaction transaction) {
    noteUnlessAdded(effect);
    for (Change change : effect.changes()) {
      if (transaction != null) {
        transaction.changes.add(change);
      }
      if (!rows.isDeclined(change, effect, host)) {
        write(change, lineage, host, transaction);
      }
    }
    if (transaction == null) {
      NetChanges.show(effect.changes(), outputs);
    }
    Effect meant =
        effect.isEmpty() && rows.mayRepeat(effect.table())
            ? new Effect(effect.table(), onEmptyTable.get(), List.of())
            : effect;
    rows.repeats(meant, host).forEach(repeat -> write(repeat, lineage, host, transaction));
  }

  /**
   * For a statement that has failed.
   *
   * @param alone whether it was a whole transaction. Its sink may then take a duplicate key for its
   *     own earlier write
   */
  public void rejected(Effect effect, long lineage, TaskHost host, boolean alone) {
    noteUnlessAdded(effect);
    if (alone) {
      rows.repeats(effect, host).forEach(repeat -> write(repeat, lineage, host, null));
    }
  }

  private void noteUnlessAdded(Effect effect) {
    if (!effect.adds()) {
      onNoRowAdded.accept(effect.table().output);
    }
  }

  private void write(Change change, long lineage, TaskHost host, @Nullable Transaction within) {
    Table table = change.table();
    if (change.deletes() && !mayDeleteFrom.test(table.output)) {
      throw new EngineFailure(
          "A statement deletes a row of %s. That is simulated only for the upserts of a session window, a model, a query or 'compare'."
              .formatted(table.output));
    }
    hasDeleted |= change.deletes();
    byte[] row = change.deletes() ? new byte[0] : table.shown(change.after(), showsFineDigits);
    BackingStore.RecordWriter writer =
        within == null ? host.localStore().unguarded() : host.localStore().begin(within.name);
    writer.write(table.output, row, row.length, lineage, rows.changed(change, within));
  }

  public boolean hasDeleted() {
    return hasDeleted;
  }

  public void prepare(TaskHost host, Transaction transaction) {
    transaction.prepared = true;
    host.localStore().prepare(transaction.name);
  }

  public void commit(TaskHost host, Transaction transaction) {
    stagesThatCommit.add(host.stage());
    NetChanges.show(transaction.changes, outputs);
    rows.ended(transaction);
    host.localStore().commit(transaction.name);
  }

  public void rollBack(TaskHost host, Transaction transaction) {
    while (!transaction.changes.isEmpty()) {
      rows.undone(transaction.changes.remove(transaction.changes.size() - 1), transaction);
    }
    rows.ended(transaction);
    host.localStore().abort(transaction.name);
  }

  /**
   * A trial has one thread, so nothing can wait for a lock. This returns if the statement may fail
   * instead: its task has been stopped, or has just been found to hang.
   *
   * @param holder null if it is not known
   */
  public void waits(TaskHost host, @Nullable Transaction holder, String output) {
    if (host.rolledBack()) {
      return;
    }
    if (holder != null && holder.owner == host && onlyItsOwnerEnds(holder)) {
      host.deadlocks(
          "a row of %s that its own earlier transaction has locked. Only this task can commit that, once its checkpoint is complete, so it hangs."
              .formatted(output));
      return;
    }
    throw new EngineFailure(
        holder != null && holder.owner.rolledBack()
            ? "A statement would wait for a row that a transaction from before a restart has locked, which is not simulated. If no task's restore ends that transaction, the job hangs in production."
            : "A statement would wait for a row that another transaction has locked, which is not simulated. If that transaction waits for this task's checkpoint, the job hangs in production.");
  }

  /** Some sinks leave a prepared transaction to a committer in another task. */
  private boolean onlyItsOwnerEnds(Transaction holder) {
    return !mayHaveCommitters
        || !holder.prepared
        || stagesThatCommit.contains(holder.owner.stage());
  }
}
