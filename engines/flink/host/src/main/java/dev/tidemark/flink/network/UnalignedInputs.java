package dev.tidemark.flink.network;

import dev.tidemark.flink.internals.TaskInput;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.flink.lineage.Tracing;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.flink.plan.StagePlan;
import dev.tidemark.sim.spi.Inlet;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.sim.spi.UnalignedTask;
import dev.tidemark.taps.StageTap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.io.network.api.writer.SubtaskStateMapper;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.partitioner.ConfigurableStreamPartitioner;
import org.apache.flink.streaming.runtime.partitioner.StreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamElementSerializer;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.jspecify.annotations.Nullable;

/**
 * One task's part in unaligned checkpoints: it saves the records that a barrier has overtaken, and
 * after a restore gives the task its share of them. Flink's own code for that works on network
 * buffers, so the task runs its aligned code, and is shown all its barriers at once.
 */
public final class UnalignedInputs implements UnalignedTask {
  /** Runs an action as the task, and then its mailbox. */
  public interface Caller {
    void call(TaskHost.Action action) throws Exception;
  }

  /** Longer than the others take to start, and to send a watermark. */
  private static final long SLOW_START_MILLIS = 15_000;

  private final TaskHost host;
  private final StagePlan stage;
  private final TaskNetwork network;
  private final Register register;
  private final Caller caller;
  private final JobPlan job;
  private final List<StreamElementSerializer<Object>> serializerByGate = new ArrayList<>();
  private final List<StreamEdge> edges;
  private long saving;
  private List<InFlight> saved = new ArrayList<>();

  /**
   * Call it after the task is restored.
   *
   * @param edges into the task, by gate
   */
  public UnalignedInputs(
      StreamTask<?, ?> task,
      List<StreamEdge> edges,
      TaskNetwork network,
      Register register,
      Caller caller,
      JobPlan job) {
    this.edges = edges;
    this.network = network;
    this.register = register;
    this.caller = caller;
    this.job = job;
    host = network.host;
    stage = network.stage;
    List<TaskInput> inputs = TaskInput.allOf(task);
    for (StreamEdge edge : edges) {
      TaskInput input = inputs.get(Math.max(0, edge.getTypeNumber() - 1));
      serializerByGate.add(new StreamElementSerializer<>(input.serializer()));
    }
  }

  @Override
  public long alignedMillis() {
    return job.own().alignedMillis();
  }

  @Override
  public boolean backlogMayStarveAnAssigner() {
    return job.stages().stream().anyMatch(each -> each.assigns() && !each.inputs().isEmpty());
  }

  /** A live view: the simulator uploads a snapshot only once all its records are saved. */
  public List<InFlight> savedFor(long checkpoint) {
    if (checkpoint != saving) {
      saving = checkpoint;
      saved = new ArrayList<>();
    }
    return saved;
  }

  @Override
  public void save(long checkpoint, Inlet from, Object content) {
    Parcel parcel = (Parcel) content;
    int gate = stage.gateOf(from.edge());
    DataOutputSerializer bytes = new DataOutputSerializer(64);
    LongStream.Builder lineages = LongStream.builder();
    List<long[]> partials = new ArrayList<>();
    long watermark = Long.MIN_VALUE;
    for (int i = 0; i < parcel.size; i++) {
      if (parcel.elements[i] instanceof Watermark mark) {
        // The last of all comes from a source that would not have ended in production.
        watermark = mark.getTimestamp() == Long.MAX_VALUE ? watermark : mark.getTimestamp();
      } else if (parcel.elements[i] instanceof StreamRecord<?> record) {
        try {
          serializerByGate.get(gate).serialize(record, bytes);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        lineages.add(parcel.lineages[i]);
        if (stage.tracing().containsValue(Tracing.WINDOW_OF_PARTIALS)) {
          partials.add(register.doubts().partials().peek(host, parcel.lineages[i]));
        }
      }
    }
    if (bytes.length() > 0 || watermark != Long.MIN_VALUE) {
      List<Integer> inlets = inletsOf(gate);
      savedFor(checkpoint)
          .add(
              new InFlight(
                  gate,
                  inlets.indexOf(from.index()),
                  inlets.size(),
                  bytes.getCopyOfBuffer(),
                  lineages.build().toArray(),
                  partials,
                  watermark));
    }
  }

  @Override
  public void snapshotAhead(List<? extends Inlet> lagging, Object barrier) throws Exception {
    for (Inlet inlet : lagging) {
      Parcel alone = new Parcel(0);
      alone.event = ((Parcel) barrier).event;
      caller.call(() -> network.deliver(inlet.index(), alone));
    }
  }

  /** Gives the task its share of what was in flight to one old subtask. */
  public void replay(List<InFlight> parcels, int old, int oldParallelism) throws Exception {
    for (InFlight records : parcels) {
      Parcel share = share(records, old, oldParallelism);
      if (share != null) {
        register.replaying(old);
        caller.call(() -> network.deliver(inletsOf(records.gate()).get(0), share));
        register.replaying(StageTap.FRESH);
      }
    }
  }

  /**
   * Gives each channel of a rescaled sender the lowest of the last watermarks that were in flight
   * on the channels which it inherits, as Flink does. Those go by number and not by partition, so
   * one can be ahead of what its sender now reads. With the same senders they would do no harm.
   */
  public void replayWatermarks(List<List<InFlight>> byOldSubtask) throws Exception {
    for (int gate = 0; gate < edges.size(); gate++) {
      List<Integer> inlets = inletsOf(gate);
      long[] watermarks = new long[inlets.size()];
      for (int sender = 0; sender < watermarks.length; sender++) {
        watermarks[sender] = inheritedWatermark(byOldSubtask, gate, sender, inlets.size());
      }
      long lowest = Arrays.stream(watermarks).min().orElseThrow();
      for (int sender = 0; sender < watermarks.length; sender++) {
        replayWatermark(inlets.get(sender), watermarks[sender], lowest);
      }
    }
  }

  /** It does harm if the channels that are behind it catch up first. */
  private void replayWatermark(int inlet, long watermark, long lowest) throws Exception {
    if (watermark != Long.MIN_VALUE) {
      host.tap().inherited(watermark);
      caller.call(() -> network.deliver(inlet, Parcel.of(new Watermark(watermark))));
    }
    if (watermark > lowest) {
      host.inputs().get(inlet).holdFor(SLOW_START_MILLIS);
    }
  }

  private long inheritedWatermark(
      List<List<InFlight>> byOldSubtask, int gate, int sender, int senders) {
    int oldSenders =
        byOldSubtask.stream()
            .flatMap(List::stream)
            .filter(parcel -> parcel.gate() == gate)
            .mapToInt(InFlight::senders)
            .findFirst()
            .orElse(senders);
    if (oldSenders == senders) {
      return Long.MIN_VALUE;
    }
    StreamPartitioner<?> partitioner = edges.get(gate).getPartitioner();
    int[] inherited =
        partitioner.getUpstreamSubtaskStateMapper().getOldSubtasks(sender, oldSenders, senders);
    return Arrays.stream(inheritedSubtasks(partitioner, byOldSubtask.size()))
        .mapToObj(byOldSubtask::get)
        .flatMapToLong(
            parcels -> Arrays.stream(inherited).mapToLong(old -> lastOf(parcels, gate, old)))
        .min()
        .orElse(Long.MIN_VALUE);
  }

  private static long lastOf(List<InFlight> parcels, int gate, int sender) {
    return parcels.stream()
        .filter(parcel -> parcel.gate() == gate && parcel.sender() == sender)
        .mapToLong(InFlight::watermark)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  private int[] inheritedSubtasks(StreamPartitioner<?> partitioner, int oldParallelism) {
    return oldParallelism == host.parallelism()
        ? new int[] {host.subtask()}
        : partitioner
            .getDownstreamSubtaskStateMapper()
            .getOldSubtasks(host.subtask(), oldParallelism, host.parallelism());
  }

  /** The edge's partitioner says which subtasks inherit an old one's records. Null for none. */
  private @Nullable Parcel share(InFlight records, int old, int oldParallelism) throws IOException {
    StreamPartitioner<?> partitioner = edges.get(records.gate()).getPartitioner();
    SubtaskStateMapper heirs = partitioner.getDownstreamSubtaskStateMapper();
    boolean rescaled = oldParallelism != host.parallelism();
    if (Arrays.stream(inheritedSubtasks(partitioner, oldParallelism))
        .noneMatch(each -> each == old)) {
      return null;
    }
    ChannelChooser chooser = rescaled && heirs.isAmbiguous() ? chooserOf(partitioner) : null;
    DataInputDeserializer bytes = new DataInputDeserializer(records.records());
    Parcel share = new Parcel(records.lineages().length);
    for (int i = 0; i < records.lineages().length; i++) {
      StreamRecord<Object> record =
          serializerByGate.get(records.gate()).deserialize(bytes).asRecord();
      if (chooser == null || chooser.channelOf(record) == host.subtask()) {
        share.add(record, records.lineages()[i], record.getTimestamp(), 0);
        if (!records.partials().isEmpty()) {
          register.doubts().partials().sent(host, records.partials().get(i));
        }
      }
    }
    return share.size == 0 ? null : share;
  }

  private ChannelChooser chooserOf(StreamPartitioner<?> partitioner) {
    partitioner.setup(host.parallelism());
    if (partitioner instanceof ConfigurableStreamPartitioner byKey) {
      byKey.configure(stage.keyGroups());
    }
    return new ChannelChooser(partitioner, host.parallelism());
  }

  private List<Integer> inletsOf(int gate) {
    return host.inputs().stream()
        .filter(inlet -> stage.gateOf(inlet.edge()) == gate)
        .map(Inlet::index)
        .toList();
  }
}
