package dev.tidemark.guard;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.metrics.Counter;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.TestableKeyedStateBackend;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.operators.OutputTypeConfigurable;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.jspecify.annotations.Nullable;

/**
 * Saves each subtask's watermark, and sends it again before the first record after a restore. Where
 * it cannot be sure of that watermark it sends none, as plain Flink does: a reopened window is a
 * smaller evil than a dropped event.
 */
@SuppressWarnings("NullAway.Init")
final class GuardOperator<T> extends AbstractStreamOperator<T>
    implements OneInputStreamOperator<T, T>, OutputTypeConfigurable<T> {
  private static final long serialVersionUID = 3;
  private static final long NO_WATERMARK = Long.MIN_VALUE;
  static final String RESET =
      "start it from the savepoint with a new uid for the guard, and --allowNonRestoredState";

  private final Inputs inputs;

  /** A job's id can be fixed in its configuration. */
  private final long submission = UUID.randomUUID().getLeastSignificantBits();

  private Lateness lateness = Lateness.NONE;

  private transient Runnable onTranslation = () -> {};
  private transient GuardState state;
  private transient RecentTimes recent;
  private transient Handover handover;
  private transient FirstRecords first;
  private transient HeldRecords<T> held;
  private transient Counter behindRestored;
  private transient long restored;
  private transient long received;
  private transient long sent;

  /** A trial sets these two by name, to know a record that has waited for the event that it is. */
  transient @Nullable LongSupplier markInHand;

  /** Takes a mark and a time before their record is sent, and returns what to do after it. */
  transient @Nullable BiFunction<Long, Long, Runnable> takeInHand;

  GuardOperator(Inputs inputs) {
    this.inputs = inputs;
  }

  void protects(Lateness ofTheReader) {
    lateness = ofTheReader;
  }

  void whenTranslated(Runnable action) {
    onTranslation = action;
  }

  /** Flink's only call to an operator between the end of a job's definition and its chaining. */
  @Override
  public void setOutputType(TypeInformation<T> type, ExecutionConfig config) {
    onTranslation.run();
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    OperatorStateStore store = context.getOperatorStateStore();
    if (context.isRestored() && !GuardState.isAGuards(store)) {
      refuseAnotherOperatorsState(store);
    }
    state = new GuardState(store);
    List<SavedWatermark> saved = state.watermarks();
    handover =
        new Handover(
            getRuntimeContext().getGlobalAggregateManager(),
            getOperatorID(),
            SavedWatermark.highest(saved));
    restored = saved.isEmpty() ? NO_WATERMARK : trusted(saved, state.inputs());
    recent =
        new RecentTimes(
            restored == NO_WATERMARK ? RecentTimes.NONE : SavedWatermark.typicalTime(saved));
    first =
        new FirstRecords(
            restored, lateness, handover.inDoubt() && SavedWatermark.handedOver(saved, job()));
    behindRestored = getMetricGroup().counter("numRecordsBehindRestoredWatermark");
    received = NO_WATERMARK;
    sent = NO_WATERMARK;
    ClassLoader loader = getUserCodeClassloader();
    held = new HeldRecords<>(store, getOperatorConfig().getTypeSerializerIn(0, loader));
    held.restore(loader, this::ownsKeyOf);
    first.resume(held.records);
  }

  @SuppressWarnings("unchecked") // It is the selector of the guard's only input.
  private boolean ownsKeyOf(T value) throws Exception {
    var keys =
        (KeySelector<T, ?>) getOperatorConfig().getStatePartitioner(0, getUserCodeClassloader());
    return task().getIndexOfThisSubtask()
        == KeyGroupRangeAssignment.assignKeyToParallelOperator(
            keys.getKey(value),
            task().getMaxNumberOfParallelSubtasks(),
            task().getNumberOfParallelSubtasks());
  }

  /**
   * Flink gives an operator with no uid an id from its place in the job. A guard that is put before
   * a running window so gets that window's id and contents, and the window starts empty.
   */
  private void refuseAnotherOperatorsState(OperatorStateStore store) {
    Object keyed = getKeyedStateBackend();
    if (!store.getRegisteredStateNames().isEmpty()
        || (keyed instanceof TestableKeyedStateBackend
            && ((TestableKeyedStateBackend<?>) keyed).numKeyValueStateEntries() > 0)) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "WatermarkGuard was given the saved state of the operator whose place it took, which"
                  + " would start empty. The savepoint is unharmed. Give the guard a uid of its own,"
                  + " as in WatermarkGuard.of(keyed, \"guard\"), and give the operator after it its"
                  + " old id with setUidHash(\""
                  + getOperatorID()
                  + "\")."));
    }
  }

  private long trusted(List<SavedWatermark> saved, Set<String> savedInputs) throws IOException {
    long watermark =
        SavedWatermark.inherited(
            saved, task().getIndexOfThisSubtask(), task().getNumberOfParallelSubtasks());
    if (watermark == NO_WATERMARK) {
      return NO_WATERMARK;
    }
    Set<String> differences = inputs.differences(savedInputs);
    if (!differences.isEmpty()) {
      return forget(watermark, "the job's inputs differ in " + differences);
    }
    if (SavedWatermark.ranAhead(watermark, saved)) {
      return forget(watermark, "the records stood at " + SavedWatermark.typicalTime(saved));
    }
    if (handover.wasRefuted()) {
      return forget(watermark, "this deployment's first records were behind it");
    }
    LOG.info("WatermarkGuard restores the watermark {}.", watermark);
    return watermark;
  }

  private static long forget(long watermark, String reason) {
    LOG.warn(
        "WatermarkGuard does not restore the watermark {}, since {}. Until the sources send one, a"
            + " late event can reopen a purged window, as in plain Flink.",
        watermark,
        reason);
    return NO_WATERMARK;
  }

  private long job() {
    JobID id = getRuntimeContext().getJobInfo().getJobId();
    return id.getLowerPart() ^ id.getUpperPart() ^ submission;
  }

  private TaskInfo task() {
    return getRuntimeContext().getTaskInfo();
  }

  @Override
  public OperatorSnapshotFutures snapshotState(
      long checkpoint, long time, CheckpointOptions options, CheckpointStreamFactory streams)
      throws Exception {
    state.save(
        new SavedWatermark(
            task().getIndexOfThisSubtask(),
            drains(options.getCheckpointType()) ? NO_WATERMARK : highest(),
            recent.typical(),
            getProcessingTimeService().getCurrentProcessingTime(),
            options.isExactlyOnceMode(),
            first.leaveInDoubt(received) ? SavedWatermark.EARLIER_JOB : job()),
        inputs.names);
    held.save();
    return super.snapshotState(checkpoint, time, options, streams);
  }

  /**
   * In {@code stop --drain} each source sends the end of time by itself, so the watermark climbs
   * through those of the faster sources, and operators on the way may lower it. No value that it
   * takes then says where the sources stand.
   */
  private static boolean drains(SnapshotType type) {
    return type instanceof SavepointType && ((SavepointType) type).shouldDrain();
  }

  /** It has no keyed state, so it need not find each record's key. */
  @Override
  public void setKeyContextElement(StreamRecord<T> record) {}

  @Override
  public void processElement(StreamRecord<T> record) throws Exception {
    if (record.hasTimestamp()) {
      long time = record.getTimestamp();
      recent.add(time);
      if (first.refute(record.getValue(), time, received)) {
        restartWithoutWatermark(time);
      }
      if (time <= restored && time > received) {
        noteBehindRestored(time);
      }
    }
    sendHighest();
    if (first.mustWait(received)) {
      held.add(record, markInHand == null ? 0 : markInHand.getAsLong());
    } else {
      output.collect(record);
    }
  }

  /** Later tasks have the watermark already, and only a failover takes it back. */
  private void restartWithoutWatermark(long time) throws IOException {
    handover.refute();
    throw new IllegalStateException(
        String.format(
            "WatermarkGuard restored the watermark %s, and all records since are behind it, the"
                + " last at %s. So that none is dropped, the job restarts once, without that"
                + " watermark. If its restart strategy forbids that, %s.",
            restored, time, RESET));
  }

  /** Plain Flink would have taken this record for one that is on time. */
  private void noteBehindRestored(long time) {
    behindRestored.inc();
    if (Long.bitCount(behindRestored.getCount()) == 1) {
      LOG.warn(
          "{} records, the last at {}, are late only by the watermark {} that WatermarkGuard"
              + " restored. If the job is reading old events on purpose, {}.",
          behindRestored.getCount(),
          time,
          restored,
          RESET);
    }
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    received = Math.max(received, watermark.getTimestamp());
    sendHighest();
  }

  /** A chain drops watermarks while it is idle, and records can come before it is active again. */
  @Override
  public void processWatermarkStatus(WatermarkStatus status) throws Exception {
    sendHighest();
    super.processWatermarkStatus(status);
  }

  private long highest() {
    return Math.max(restored, received);
  }

  /** Records that have waited meet the watermark that they would have met at once. */
  private void sendHighest() throws Exception {
    if (!first.mustWait(received)) {
      release();
    }
    send(highest());
  }

  /** An idle source ends with no last watermark. */
  @Override
  public void finish() throws Exception {
    release();
    super.finish();
  }

  private void release() throws Exception {
    if (!held.records.isEmpty()) {
      send(restored);
      held.release(this::sendHeld);
    }
  }

  private void sendHeld(StreamRecord<T> record, long mark) {
    Runnable afterwards =
        takeInHand == null ? () -> {} : takeInHand.apply(mark, record.getTimestamp());
    output.collect(record);
    afterwards.run();
  }

  private void send(long watermark) throws Exception {
    if (watermark > sent) {
      sent = watermark;
      super.processWatermark(new Watermark(sent));
    }
  }
}
