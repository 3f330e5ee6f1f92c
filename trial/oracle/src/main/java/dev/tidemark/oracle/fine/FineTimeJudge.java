package dev.tidemark.oracle.fine;

import dev.tidemark.oracle.Judge;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.CopiedItem;
import dev.tidemark.spec.Wire;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.TaskTap;
import dev.tidemark.taps.TaskView;
import dev.tidemark.taps.WatermarkDuty;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Scope;
import dev.tidemark.workload.Envelope;
import dev.tidemark.workload.EventRun;
import dev.tidemark.workload.RowShape;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.TableNumbers;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Judges an execution whose times have digits below a millisecond. A contract computes with whole
 * ones, so all that it asks of this execution is that each copy of a time keeps them.
 */
public final class FineTimeJudge implements Judge {
  private final Contract contract;
  private final Scenario scenario;
  private final List<CutTimes> columns;
  private final Map<String, CutItems> items = new LinkedHashMap<>();
  private final Scope first;
  private final Findings findings;
  private final Runnable onStep;

  /**
   * @param withItems the outputs whose copies of opaque fields are judged too
   * @param first of the first execution, which tells the lists that a model says nothing of
   */
  public FineTimeJudge(
      Contract contract,
      Scenario scenario,
      List<FineColumn> columns,
      List<String> withItems,
      Scope first,
      Findings findings,
      Runnable onStep) {
    this.contract = contract;
    this.scenario = scenario;
    this.columns = columns.stream().map(CutTimes::new).toList();
    boolean byModel = contract.basis() == Contract.Basis.MODEL;
    withItems.forEach(output -> items.put(output, new CutItems(output, byModel)));
    this.first = first;
    // They rest on no lineage, so they are kept where no gap in it can withdraw them.
    this.findings = findings.aside();
    this.onStep = onStep;
  }

  @Override
  public void committed(Rows rows) {
    String output = List.copyOf(contract.outputs().keySet()).get(rows.output());
    List<CutTimes> own =
        columns.stream().filter(each -> each.column.output().equals(output)).toList();
    RowShape shape = scenario.rows().get(rows.output());
    for (int row = 0; row < rows.size() && !own.isEmpty(); row++) {
      Map<String, Object> fields = fieldsOf(rows, row, shape);
      for (CutTimes each : own) {
        each.add(fields.get(each.column.name()), rows.committedAtMillis(), rows.transaction());
      }
    }
    CutItems inside = items.get(output);
    for (int row = 0; row < rows.size() && inside != null; row++) {
      byte[] bytes = Arrays.copyOfRange(rows.bytes(), rows.start(row), rows.start(row + 1));
      for (CopiedItem item : shape.copiedItems(bytes)) {
        if (!first.leavesOut(item.field(), output)) {
          inside.add(item, rows.committedAtMillis(), rows.transaction());
        }
      }
    }
  }

  /** The times of a table or a lake have fractions here, which its contract would not read. */
  private Map<String, Object> fieldsOf(Rows rows, int row, RowShape shape) {
    Wire wire = List.copyOf(contract.outputs().values()).get(rows.output()).wire();
    Envelope record = rows.envelope(row);
    if ((record != null && record.isTableRow())
        || (rows.isUnordered() && wire.format() == Wire.Format.JSON)) {
      return TableNumbers.of(rows.bytes(), rows.start(row), rows.start(row + 1));
    }
    return wire.described() && rows.read(row, shape) ? shape.actual() : Map.of();
  }

  @Override
  public void finish() {
    columns.forEach(each -> each.report(contract, scenario.workload(), onStep, findings));
    items.values().forEach(each -> each.report(findings));
  }

  /**
   * Whether some copies have a value that no event has, so that only another execution can tell.
   */
  public boolean hasStrays() {
    return columns.stream().anyMatch(CutTimes::hasStrays)
        || items.values().stream().anyMatch(CutItems::hasStrays);
  }

  /** The copies that have lost digits, once it has finished. */
  public List<Finding> cuts() {
    return findings.list();
  }

  /**
   * The copies that the digits have moved.
   *
   * @param whole has finished with the same seed, but with times that had no such digits
   */
  public List<Finding> movedBeside(FineTimeJudge whole) {
    Findings moved = findings.aside();
    for (int i = 0; i < columns.size(); i++) {
      columns.get(i).reportStrays(whole.columns.get(i), moved);
    }
    items.forEach(
        (output, own) -> own.reportStrays(Objects.requireNonNull(whole.items.get(output)), moved));
    return moved.list();
  }

  @Override
  public TaskTap taskStarted(TaskView task) {
    return new Unwatched();
  }

  @Override
  public void checkpointCompleted(long checkpoint, int oldestUncommitted) {}

  @Override
  public void rolledBack() {}

  @Override
  public void neverCommitted(Rows rows) {}

  @Override
  public boolean sawLateEvent() {
    return false;
  }

  @Override
  public List<String> coverage() {
    return List.of();
  }

  private static final class Unwatched implements TaskTap {
    @Override
    public void opened(int input, int partition, int offset) {}

    @Override
    public void read(EventRun run, int from, int to) {}

    @Override
    public void snapshot(long checkpoint) {}

    @Override
    public void watermarkDuty(WatermarkDuty duty) {}

    @Override
    public void arrived(long lineage) {}

    @Override
    public void watermarkIn(int channel, long watermark) {}

    @Override
    public void idleIn(int channel, boolean idle) {}

    @Override
    public void watermarkOut(long watermark) {}

    @Override
    public void idleOut(boolean idle) {}
  }
}
