package dev.tidemark.flink.network;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.internals.ChainEnds;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.internals.TaskInput;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.flink.plan.StagePlan;
import dev.tidemark.flink.storage.Lookahead;
import dev.tidemark.sim.spi.Inlet;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.flink.runtime.io.network.api.StopMode;
import org.apache.flink.runtime.io.network.api.writer.RecordWriter;
import org.apache.flink.runtime.io.network.api.writer.ResultPartitionWriter;
import org.apache.flink.runtime.io.network.partition.consumer.IndexedInputGate;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.runtime.partitioner.BroadcastPartitioner;
import org.apache.flink.streaming.runtime.partitioner.StreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamElement;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.streaming.runtime.tasks.mailbox.MailboxProcessor;
import org.jspecify.annotations.Nullable;

/**
 * Puts one Flink task on the simulator's channels: a gate for each edge in, a writer for each out.
 */
public final class TaskNetwork {
  final TaskHost host;
  final StagePlan stage;

  private final Register register;
  private final ParcelGate[] gates;
  private final ParcelOutlets[] outlets;
  private final ParcelGate[] gateOfInlet;
  private final int[] channelOfInlet;
  private final @Nullable DirectInput[] directOfInlet;
  private final List<Lookahead> lookaheads = new ArrayList<>();
  private final boolean neverEnds;
  private final EndOfTime endOfTime;
  private @Nullable Consumer<TaskHost.Action> deferral;
  private int endedInlets;

  public TaskNetwork(RunningTask task, StagePlan stage, Register register) {
    host = task.host();
    this.stage = stage;
    this.register = register;
    neverEnds = stage.neverEnds();
    gates =
        IntStream.range(0, stage.inputs().size())
            .mapToObj(ParcelGate::new)
            .toArray(ParcelGate[]::new);
    gateOfInlet = new ParcelGate[host.inputs().size()];
    channelOfInlet = new int[gateOfInlet.length];
    directOfInlet = new DirectInput[gateOfInlet.length];
    endOfTime = new EndOfTime(gateOfInlet.length, task::endTime);
    for (Inlet inlet : host.inputs()) {
      int gate = stage.gateOf(inlet.edge());
      boolean partners = stage.inputs().get(gate).partners();
      gateOfInlet[inlet.index()] = gates[gate];
      channelOfInlet[inlet.index()] =
          gates[gate].add(
              inlet,
              new ParcelReader(
                  inlet.index(),
                  gates.length > 1 ? gate : ParcelReader.ONLY_GATE,
                  partners,
                  register,
                  task,
                  lookaheads));
    }
    outlets =
        stage.outputs().stream()
            .map(out -> new ParcelOutlets(host.outputs().get(out.place()), out.keyGroups()))
            .toArray(ParcelOutlets[]::new);
  }

  public IndexedInputGate[] gates() {
    return Arrays.copyOf(gates, gates.length, IndexedInputGate[].class);
  }

  public ResultPartitionWriter[] writers() {
    return Arrays.copyOf(outlets, outlets.length, ResultPartitionWriter[].class);
  }

  public void addLookahead(Lookahead lookahead) {
    lookaheads.add(lookahead);
  }

  /** The simulator remembers dead tasks, which must not keep their state alive. */
  public void disconnect() {
    lookaheads.clear();
    Arrays.fill(directOfInlet, null);
  }

  /** Call it before the task is restored. */
  public void connectOutputs(StreamTask<?, ?> task, boolean throughBytes, SplittableRandom random) {
    List<RecordWriter<SerializationDelegate<StreamElement>>> writers = new ArrayList<>();
    var edges =
        task.getConfiguration()
            .getVertexNonChainedOutputs(
                task.getEnvironment().getUserCodeClassLoader().asClassLoader());
    for (int i = 0; i < outlets.length; i++) {
      StreamPartitioner<?> partitioner =
          Internals.partitioner(task, i).orElseGet(BroadcastPartitioner::new);
      Internals.seed(partitioner, outlets[i].getNumberOfSubpartitions(), random.nextLong());
      writers.add(
          new ParcelWriter(
              outlets[i],
              partitioner,
              register,
              RunningTask.current(),
              throughBytes,
              stage.timekeepers().contains(edges.get(i).getSourceNodeId())));
    }
    Internals.replaceWriters(task, writers);
  }

  /**
   * Call it after the task is restored.
   *
   * @param direct whether records and watermarks may bypass the gates
   * @param runMail runs the task's mailbox until it has nothing to do
   */
  public void connectInputs(StreamTask<?, ?> task, boolean direct, TaskHost.Action runMail) {
    if (!neverEnds && !stage.endless().isEmpty()) {
      ChainEnds.spare(task, stage.endless());
    }
    if (gates.length == 0) {
      return;
    }
    MailboxProcessor mailbox = Internals.mailboxOf(task);
    boolean bypass = direct && !Internals.selectsInputs(task);
    for (TaskInput input : TaskInput.allOf(task)) {
      input
          .valveChannels()
          .forEach(
              (channel, inValve) -> {
                ParcelReader reader =
                    gates[channel.getGateIdx()].reader(channel.getInputChannelIdx());
                input.deserializers().put(channel, reader);
                if (bypass) {
                  directOfInlet[reader.channel] =
                      new DirectInput(reader, input, inValve, mailbox, runMail);
                }
              });
    }
  }

  /** Hands the simulator's next parcel to the task or its gate. False if this step gets no more. */
  public boolean takeParcel() throws Exception {
    EndOfTime.Delivery held = endOfTime.next();
    if (held != null) {
      deliver(held.inlet(), held.parcel());
      return true;
    }
    Inlet inlet = host.nextInput();
    if (inlet == null) {
      return false;
    }
    Parcel parcel = (Parcel) inlet.take();
    if (parcel.endsData()) {
      endOfTime.hold(inlet.index(), parcel);
    }
    deliver(inlet.index(), parcel);
    return true;
  }

  void deliver(int index, Parcel parcel) throws Exception {
    if (parcel.endsData()) {
      boolean last = ++endedInlets == gateOfInlet.length;
      if (neverEnds) {
        parcel.event = null;
        if (last) {
          passEndOn();
        }
      } else if (last && deferral != null) {
        Parcel deferred = parcel.takeEvent();
        deferral.accept(() -> offer(index, deferred));
      }
    }
    offer(index, parcel);
  }

  /** The action that ends the task's input is to be handed over, and not run. */
  public void deferEnd(Consumer<TaskHost.Action> to) {
    deferral = to;
  }

  private void offer(int index, Parcel parcel) throws Exception {
    DirectInput direct = directOfInlet[index];
    if (direct == null || !direct.deliver(parcel)) {
      gateOfInlet[index].offer(channelOfInlet[index], parcel);
    }
  }

  /** The tasks that follow are not told either, so it does not matter that rows come after it. */
  private void passEndOn() {
    Arrays.stream(outlets).forEach(edge -> edge.notifyEndOfData(StopMode.DRAIN));
    host.endOfInput();
  }

  public void flush() {
    for (ParcelOutlets edge : outlets) {
      edge.flushAll();
    }
  }
}
