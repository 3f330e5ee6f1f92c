package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.streaming.api.datastream.CustomSinkOperatorUidHashes;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamGraphHasherV2;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.junit.jupiter.api.Test;

class ChainsTest {
  private interface Guard
      extends BiFunction<KeyedStream<Long, Long>, String, KeyedStream<Long, Long>> {}

  /** An operator in the guard's place that leaves chaining to Flink, as the guard of 0.6.0 did. */
  private static KeyedStream<Long, Long> inert(KeyedStream<Long, Long> keyed, String uid) {
    return DataStreamUtils.reinterpretAsKeyedStream(
        step(keyed).name("guard").uid(uid), keyed.getKeySelector(), Types.LONG);
  }

  private static SingleOutputStreamOperator<Long> step(DataStream<Long> input) {
    return input.map(number -> number, Types.LONG);
  }

  private static KeyedStream<Long, Long> keyed(DataStream<Long> input) {
    return input.keyBy(number -> number, Types.LONG);
  }

  private static StreamExecutionEnvironment unchained() {
    return new StreamExecutionEnvironment().disableOperatorChaining();
  }

  @Test
  void aDrawnJobKeepsAllOtherIdsAndChainsOrIsRefusedUntilItHasUids() {
    int refused = 0;
    for (int seed = 0; seed < 150; seed++) {
      assertThat(drawn(seed, 1, WatermarkGuard::of))
          .as("seed %d", seed)
          .isEqualTo(drawn(seed, 1, ChainsTest::inert));
      try {
        assertThat(drawn(seed, 0.5, WatermarkGuard::of))
            .as("seed %d", seed)
            .isEqualTo(drawn(seed, 0.5, ChainsTest::inert));
      } catch (IllegalStateException refusal) {
        assertThat(refusal).hasMessageContaining("needs fixed ids");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 50);
  }

  /** Each operator's id and each task's name, but for the guards' own chains. */
  private static Set<String> drawn(int seed, double withUid, Guard guard) {
    Random random = new Random(seed);
    var flink = seed % 3 == 0 ? new StreamExecutionEnvironment() : unchained();
    List<DataStream<Long>> streams = new ArrayList<>(List.of(flink.fromSequence(0, 9).uid("in")));
    for (int number = 0; number < 8; number++) {
      DataStream<Long> input = streams.get(random.nextInt(streams.size()));
      var step =
          step(random.nextInt(4) == 0 ? guard.apply(keyed(input), "guard " + number) : input);
      streams.add(step.name("step " + number));
      if (random.nextDouble() < withUid) {
        step.uid("step " + number);
      }
      if (random.nextInt(8) == 0) {
        step.disableChaining();
      }
      if (random.nextInt(3) == 0) {
        step.sinkTo(new DiscardingSink<>()).name("sink " + number).uid("sink " + number);
      }
    }
    StreamGraph graph = flink.getStreamGraph();
    Map<Integer, byte[]> ids =
        new StreamGraphHasherV2().traverseStreamGraphAndGenerateHashes(graph);
    Set<String> facts = new TreeSet<>();
    for (StreamNode node : graph.getStreamNodes()) {
      facts.add(node.getOperatorName() + " is " + new OperatorID(ids.get(node.getId())));
    }
    graph
        .getJobGraph()
        .getVertices()
        .forEach(task -> facts.add(task.getName().replace("guard -> ", "")));
    facts.remove("guard");
    return facts;
  }

  @Test
  void aSourceWhoseIdAnEarlierGuardChangedMustHaveItPinned() {
    assertThatThrownBy(() -> archiving(source -> {}))
        .hasMessageContainingAll("[events]", "setUidHash");
    assertThat(archiving(source -> source.setUidHash("0".repeat(32)))).hasSize(3);
  }

  private static List<JobVertex> archiving(Consumer<SingleOutputStreamOperator<Long>> naming) {
    StreamExecutionEnvironment flink = unchained();
    var events = flink.fromSequence(0, 9).name("events");
    events.sinkTo(new DiscardingSink<>()).uid("archive");
    step(WatermarkGuard.of(keyed(events), "guard"));
    naming.accept(events);
    return tasks(flink);
  }

  private static List<JobVertex> tasks(StreamExecutionEnvironment flink) {
    return flink.getStreamGraph().getJobGraph().getVerticesSortedTopologicallyFromSources();
  }

  @Test
  void stepsThatAreSubmittedAsTheTableApiDoesAreRefusedWithChainingOff() {
    StreamExecutionEnvironment flink = unchained();
    var end = step(WatermarkGuard.of(keyed(flink.fromSequence(0, 9)), "guard"));

    assertThatThrownBy(() -> flink.generateStreamGraph(List.of(end.getTransformation())))
        .hasMessageContaining("attachAsDataStream");
  }

  @Test
  void theNextOperatorKeepsItsMaximumParallelismOrTheJobIsRefused() {
    assertThatThrownBy(() -> keyGroups(guard -> {}))
        .hasMessageContaining("guard.setMaxParallelism");
    assertThat(keyGroups(guard -> guard.setMaxParallelism(720))).isEqualTo(720);
  }

  private static int keyGroups(Consumer<SingleOutputStreamOperator<Long>> settings) {
    var flink = new StreamExecutionEnvironment();
    step(WatermarkGuard.of(keyed(flink.fromSequence(0, 9)), settings)).setMaxParallelism(720);
    return tasks(flink).get(1).getMaxParallelism();
  }

  @Test
  void theNextOperatorMayAskForTheGuardsDefaultMaximumParallelism() {
    var flink = new StreamExecutionEnvironment();
    step(WatermarkGuard.of(keyed(flink.fromSequence(0, 9)))).setMaxParallelism(128);

    assertThat(tasks(flink)).hasSize(2);
  }

  @Test
  void anEarlierSinkWithACommitterNeedsFixedIdsUnlessItNeverChained() {
    assertThatThrownBy(() -> aboveAGuard(events -> events.sinkTo(files()).name("archive")))
        .hasMessageContainingAll("[archive]", "CustomSinkOperatorUidHashes");
    assertThat(aboveAGuard(events -> events.sinkTo(files()).uid("archive"))).hasSize(4);
    assertThat(aboveAGuard(events -> events.sinkTo(files()).disableChaining())).hasSize(4);
  }

  @Test
  void aSinkIsPinnedOnceItsWriterAndItsCommitterAre() {
    var ids = CustomSinkOperatorUidHashes.builder().setWriterUidHash("b".repeat(32));
    Consumer<DataStream<Long>> archive =
        events -> step(events).setUidHash("a".repeat(32)).sinkTo(files(), ids.build());
    assertThatThrownBy(() -> aboveAGuard(archive)).hasMessageContaining("needs fixed ids");

    ids.setCommitterUidHash("c".repeat(32));
    assertThat(aboveAGuard(archive)).hasSize(5);
  }

  private static FileSink<Long> files() {
    return FileSink.forRowFormat(new Path("file:///archive"), new SimpleStringEncoder<Long>())
        .build();
  }

  private static List<JobVertex> aboveAGuard(Consumer<DataStream<Long>> branch) {
    StreamExecutionEnvironment flink = unchained();
    var events = flink.fromSequence(0, 9).uid("events");
    branch.accept(events);
    step(WatermarkGuard.of(keyed(events), "guard"));
    return tasks(flink);
  }

  @Test
  void aRebalanceOfFlinksOwnIsAlignedAndNoOtherEdgeChanges() {
    assertThat(edges(WatermarkGuard::of)).noneMatch(StreamEdge::supportsUnalignedCheckpoints);
    assertThat(edges(WatermarkGuard::of))
        .extracting(edge -> edge.getPartitioner().toString())
        .containsExactlyInAnyOrder("REBALANCE", "REBALANCE", "FORWARD", "HASH", "FORWARD");
  }

  private static List<StreamEdge> edges(Guard guard) {
    var flink = new StreamExecutionEnvironment().setParallelism(2);
    var narrow = flink.fromSequence(0, 9).setParallelism(1);
    step(guard.apply(keyed(step(step(narrow).union(narrow))), "guard"));
    List<StreamEdge> edges = new ArrayList<>();
    flink.getStreamGraph().getStreamNodes().forEach(node -> edges.addAll(node.getInEdges()));
    return edges;
  }

  @Test
  void aParallelismThatIsEvenedOutAfterTheGuardIsRefused() {
    var flink = new StreamExecutionEnvironment().setParallelism(2);
    var above = step(flink.fromSequence(0, 9).setParallelism(1));
    step(WatermarkGuard.of(keyed(above)));
    above.setParallelism(1);

    assertThatThrownBy(() -> tasks(flink)).hasMessageContaining("before WatermarkGuard.of");
  }

  @Test
  void aRebalanceThatComesAboutAfterTheGuardIsRefusedUnderUnalignedCheckpoints() {
    for (boolean leftToTheJob : List.of(false, true)) {
      assertThatThrownBy(() -> withALaterRebalance(leftToTheJob, true, stream -> stream))
          .hasMessageContaining("Call rebalance() between them");
      assertThat(withALaterRebalance(leftToTheJob, false, stream -> stream))
          .anyMatch(StreamEdge::supportsUnalignedCheckpoints);
      assertThat(withALaterRebalance(leftToTheJob, true, DataStream::rebalance))
          .noneMatch(StreamEdge::supportsUnalignedCheckpoints);
    }
  }

  private static List<StreamEdge> withALaterRebalance(
      boolean leftToTheJob, boolean unaligned, UnaryOperator<DataStream<Long>> between) {
    var flink = new StreamExecutionEnvironment().setParallelism(leftToTheJob ? -1 : 2);
    flink.enableCheckpointing(1_000).getCheckpointConfig().enableUnalignedCheckpoints(unaligned);
    var source = flink.fromSequence(0, 9).setParallelism(2);
    step(WatermarkGuard.of(keyed(step(between.apply(source)))));
    if (leftToTheJob) {
      flink.setParallelism(3);
    } else {
      source.setParallelism(1);
    }
    List<StreamEdge> edges = new ArrayList<>();
    flink.getStreamGraph().getStreamNodes().forEach(node -> edges.addAll(node.getInEdges()));
    return edges;
  }

  @Test
  void onlyTheShufflesAboveTheGuardAreAligned() {
    var flink = new StreamExecutionEnvironment().setParallelism(2);
    var above =
        flink
            .fromSequence(0, 9)
            .rebalance()
            .map(number -> number, Types.LONG)
            .keyBy(number -> number, Types.LONG)
            .map(number -> number, Types.LONG);
    WatermarkGuard.of(above.keyBy(number -> number, Types.LONG))
        .map(number -> number, Types.LONG)
        .rebalance()
        .map(number -> number, Types.LONG)
        .name("below");

    assertThat(flink.getStreamGraph().getStreamNodes())
        .filteredOn(
            node ->
                node.getInEdges().stream().anyMatch(edge -> edge.supportsUnalignedCheckpoints()))
        .extracting(node -> node.getOperatorName())
        .containsExactly("below");
  }
}
