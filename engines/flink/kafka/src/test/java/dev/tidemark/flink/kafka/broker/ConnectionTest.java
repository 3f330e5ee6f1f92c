package dev.tidemark.flink.kafka.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.StoreException.Reason;
import dev.tidemark.flink.kafka.broker.BrokerException.Code;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.spec.Assume;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the simulator adds to Kafka's rules. The rules are held to a real broker in the bench. */
class ConnectionTest {
  private final FakeWorld world = new FakeWorld();
  private final List<BrokerException> outcomes = new ArrayList<>();
  private final Broker broker = broker(0);
  private final Connection first = new Connection(broker, world.host("job", 3), Patience.DEFAULT);

  /** That of seed 0 has transactions of version 1, and that of seed 1 offers version 2. */
  private static Broker broker(long seed) {
    return new Broker(
        Map.of("out", "out", "other", "other"), 1, new BrokerLimits(Assume.DEFAULT), seed);
  }

  private ProducerEpoch write(Connection connection, String row) {
    ProducerEpoch epoch = connection.init("id", 1_000);
    connection.send("id", epoch, FakeWorld.record("out", row));
    connection.flush("id", epoch);
    return epoch;
  }

  private static void assertFails(Runnable call, Code code) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(BrokerException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Test
  void aSinkThatSendsAgainAfterEachTimeOutOutwaitsASlowBroker() {
    broker.beginSlowly();
    int timeOuts = 0;
    while (timeOuts < 10_000 && !first.answersFirstWait(1)) {
      timeOuts++;
    }

    assertThat(timeOuts).isEqualTo(2_000);
  }

  @Test
  void aSuccessorCommitsOnlyWhatWasFlushed() {
    ProducerEpoch epoch = first.init("id", 1_000);
    first.send("id", epoch, FakeWorld.record("out", "a"));
    new Connection(broker, world.host("job", 4), Patience.DEFAULT).end("id", epoch, true);
    assertThat(world.committed).isEmpty();
  }

  @Test
  void anIdOnAnotherClusterFencesNobody() {
    Connection other = new Connection(broker, world.host("job", 3), Patience.DEFAULT);
    other.leadsTo(1);
    ProducerEpoch epoch = write(first, "a");
    other.end("id", write(other, "b"), true);
    first.end("id", epoch, true);
    assertThat(world.committed).containsExactly("b", "a");
  }

  @Test
  void aCommitThatIsRefusedAndThenUnansweredIsRepeatedAndAppliedOnce() {
    ProducerEpoch epoch = write(first, "a");
    world.nextFailures.addAll(List.of(Reason.REFUSED, Reason.TIMED_OUT));
    first.end("id", epoch, true);
    assertThat(world.committed).containsExactly("a");
  }

  @Test
  void underVersion1_aSuccessorsRepeatedCommitIsTaken() {
    first.knowsVersion2();
    ProducerEpoch epoch = write(first, "a");
    first.end("id", epoch, true);
    Connection successor = new Connection(broker, world.host("job", 4), Patience.DEFAULT);

    assertThat(successor.end("id", epoch, true)).isEqualTo(epoch);
    assertThat(world.committed).containsExactly("a");
  }

  @Test
  void underVersion2_theWriterMayRepeatItsCommit_andASuccessorIsFenced() {
    Broker kafka4 = broker(1);
    Connection writer = newClient(kafka4, 3);
    ProducerEpoch epoch = write(writer, "a");
    world.nextFailures.add(Reason.TIMED_OUT);
    assertThat(writer.end("id", epoch, true).epoch()).isEqualTo((short) 1);
    Connection successor = newClient(kafka4, 4);

    assertFails(() -> successor.end("id", epoch, true), Code.PRODUCER_FENCED);
    assertThat(world.committed).containsExactly("a");
  }

  @Test
  void underVersion2_aSuccessorRaisesTheEpochOnlyOnceItsCommitIsAnswered() {
    Broker kafka4 = broker(1);
    ProducerEpoch epoch = write(newClient(kafka4, 3), "a");
    world.nextFailures.add(Reason.TIMED_OUT);

    assertThat(newClient(kafka4, 4).end("id", epoch, true).epoch()).isEqualTo((short) 1);
    assertFails(() -> newClient(kafka4, 5).end("id", epoch, true), Code.PRODUCER_FENCED);
    assertThat(world.committed).containsExactly("a");
  }

  private Connection newClient(Broker kafka, int attempt) {
    Connection client = new Connection(kafka, world.host("job", attempt), Patience.DEFAULT);
    client.knowsVersion2();
    return client;
  }

  @Test
  void anOlderClientsCommitMayBeRepeatedOnAnyBroker() {
    Connection writer = new Connection(broker(1), world.host("job", 3), Patience.DEFAULT);
    ProducerEpoch epoch = write(writer, "a");

    assertThat(writer.end("id", epoch, true)).isEqualTo(epoch);
    assertThat(writer.end("id", epoch, true)).isEqualTo(epoch);
  }

  @Test
  void aBrokerThatKeepsRefusingTimesTheCallOut() {
    ProducerEpoch epoch = write(first, "a");
    world.nextFailures.addAll(Collections.nCopies(100, Reason.REFUSED));
    assertFails(() -> first.end("id", epoch, true), Code.TIMED_OUT);
    assertThat(world.committed).isEmpty();
  }

  @Test
  void aTransactionThatOutlastsItsTimeoutFencesItsProducer() {
    ProducerEpoch epoch = write(first, "a");
    world.nowMillis = 1_000;
    first.flush("id", epoch);
    world.nowMillis = 1_001;
    assertFails(() -> first.end("id", epoch, true), Code.PRODUCER_FENCED);
  }

  @Test
  void aTransactionThatAFaultExpiredFencesItsProducer() {
    ProducerEpoch epoch = write(first, "a");
    world.abort("id");
    assertFails(() -> first.end("id", epoch, true), Code.PRODUCER_FENCED);
  }

  @Test
  void aReplacedTaskCannotTakeAnIdBackFromANewJob() {
    Connection successor = new Connection(broker, world.host("new job", 0), Patience.DEFAULT);
    ProducerEpoch epoch = write(successor, "a");
    assertFails(() -> first.init("id", 1_000), Code.PRODUCER_FENCED);
    successor.end("id", epoch, true);
    assertThat(world.committed).containsExactly("a");
  }

  @Test
  void onlyOngoingTransactionsOfTheAskedTopicsAreListed() {
    ProducerEpoch epoch = write(first, "a");
    assertThat(broker.ongoing(List.of("out"))).containsOnlyKeys("id");
    assertThat(broker.ongoing(List.of("other"))).isEmpty();
    first.end("id", epoch, false);
    assertThat(broker.ongoing(List.of("out"))).isEmpty();
  }

  @Test
  void plainRecordsArriveOnceByFlushOrByTimeAndAreLostIfDroppedFirst() throws Exception {
    first.sendPlain(FakeWorld.record("out", "flushed"), outcomes::add);
    first.flushPlain();
    first.sendPlain(FakeWorld.record("out", "dropped"), outcomes::add);
    first.dropPlain();
    first.sendPlain(FakeWorld.record("out", "waited"), outcomes::add);
    assertThat(world.committed).containsExactly("flushed");
    for (var timer : world.timers) {
      timer.run();
    }
    assertThat(world.committed).containsExactly("flushed", "waited");
  }

  @Test
  void aRecordIsAcknowledgedOnlyOnceTheBrokerHasIt() {
    first.sendPlain(FakeWorld.record("out", "a"), outcomes::add);
    assertThat(outcomes).isEmpty();
    world.awayMillis = Patience.DEFAULT.deliveryMillis();
    first.flushPlain();

    assertThat(outcomes).singleElement().isNull();
    assertThat(world.committed).containsExactly("a");
  }

  @Test
  void inALongOutageRecordsFailInFlightAndWhenSent_andOnlyReceiptsTellOfTheFormer() {
    first.sendPlain(FakeWorld.record("out", "a"), outcomes::add);
    world.awayMillis = 200_000;
    first.flushPlain();
    assertFails(() -> first.sendPlain(FakeWorld.record("out", "b"), outcomes::add), Code.TIMED_OUT);
    first.sendPlain(FakeWorld.record("out", "c"), error -> {});
    first.flushPlain();

    assertThat(outcomes).extracting(BrokerException::code).containsExactly(Code.TIMED_OUT);
    assertThat(world.committed).containsExactly("c");
  }

  @Test
  void aTopicOutsideTheContractEndsTheTrialWithItsName() {
    assertThatThrownBy(() -> first.sendPlain(FakeWorld.record("audit", ""), outcomes::add))
        .isInstanceOf(EngineFailure.class)
        .hasMessageContaining("\"audit\"");
  }
}
