package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.SimpleCounter;
import org.apache.flink.runtime.io.network.api.writer.RecordWriter;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.CountingOutput;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.runtime.io.RecordWriterOutput;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.OperatorChain;
import org.apache.flink.util.function.ThrowingConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the outputs that Flink has put behind an operator do with a record that has no tag.
 *
 * @param recordsOut counts the operator's records, unless a chained operator's branch does
 * @param branches in the order in which they get the record
 */
public record OutputTree(Counter recordsOut, List<Branch> branches) {
  /** One reader of the operator's records. */
  public sealed interface Branch {}

  /** An edge to other tasks. */
  public record ToWriter(RecordWriter<?> writer, TypeSerializer<?> values) implements Branch {}

  /**
   * A chained operator.
   *
   * @param values copies each value, unless the job reuses objects
   * @param ownsRecord whether it gets a {@link StreamRecord} of its own
   */
  public record ToOperator(
      ThrowingConsumer<StreamRecord<Object>, Exception> operator,
      Counter recordsOut,
      Counter recordsIn,
      @Nullable TypeSerializer<?> values,
      boolean ownsRecord)
      implements Branch {}

  private static final String TASKS = OperatorChain.class.getPackageName() + ".";

  /** Flink 2 puts it behind SQL's interval join. It passes records on as they are. */
  private static final String DELAYS_WATERMARKS =
      AbstractStreamOperator.class.getName() + "$OutputAdjustment$DelayedOutputAdjustment$1";

  /** Empty if some output is of a class that is not known here. */
  public static Optional<OutputTree> of(Output<?> root) {
    if (root.getClass().getName().equals(DELAYS_WATERMARKS)) {
      return of(get(root, "val$out"));
    }
    boolean counts = root.getClass() == CountingOutput.class;
    Object top = counts ? get(root, "output") : root;
    boolean copiesRecords = is(top, "CopyingBroadcastingOutputCollector");
    Object[] leaves =
        copiesRecords || is(top, "BroadcastingOutputCollector")
            ? get(top, "outputs")
            : new Object[] {top};
    List<Branch> branches = new ArrayList<>();
    for (int i = 0; i < leaves.length; i++) {
      Branch branch = branch(leaves[i], copiesRecords && i < leaves.length - 1);
      if (branch == null) {
        return Optional.empty();
      }
      if (Reflection.<@Nullable Object>get(leaves[i], "outputTag") == null) {
        branches.add(branch);
      }
    }
    return Optional.of(
        new OutputTree(counts ? get(root, "numRecordsOut") : new SimpleCounter(), branches));
  }

  private static @Nullable Branch branch(Object output, boolean ownsRecord) {
    if (output.getClass() == RecordWriterOutput.class) {
      return new ToWriter(
          get(output, "recordWriter"),
          Internals.valueSerializerOf(get(output, "serializationDelegate")));
    }
    boolean copies = is(output, "CopyingChainingOutput");
    if (!copies && !is(output, "ChainingOutput")) {
      return null;
    }
    return new ToOperator(
        get(output, "recordProcessor"),
        get(output, "numRecordsOut"),
        get(output, "numRecordsIn"),
        copies && !onlyReadsRows(output) ? get(output, "serializer") : null,
        copies || ownsRecord);
  }

  private static boolean onlyReadsRows(Object output) {
    return TableInternals.isRowSerializer(get(output, "serializer"))
        && RowCopies.onlyReads(get(output, "input"));
  }

  private static boolean is(Object output, String name) {
    return output.getClass().getName().equals(TASKS + name);
  }
}
