package dev.tidemark.flink.kafka.broker;

import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.PlainBatches;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One trial's Kafka cluster, as far as producers can see it. It outlives every restart. */
public final class Broker {
  private static final long SLOW_MILLIS = 10_000;

  /** The default of {@code delivery.timeout.ms}. */
  private static final long SLOWEST_MILLIS = 120_000;

  private static final double OUTRUNNING_SHARE = 0.75;

  final WaitingProducers waiting = new WaitingProducers();

  /**
   * Whether what a connector's sink has sent before an outage has arrived when it flushes. The
   * outage then meets a write, whose failure a job can swallow, as it cannot that of a checkpoint.
   */
  final boolean recordsOutrunOutages;

  /** Whether it offers transactions of version 2, as Kafka 4 does. Half of the brokers do. */
  final boolean offersVersion2;

  private final Map<String, String> outputsByTopic;
  private final Map<String, TransactionalId> ids = new HashMap<>();
  private final Map<String, Integer> jobs = new HashMap<>();
  private final int partitions;
  private final BrokerLimits limits;
  private final SplittableRandom draws;
  private @Nullable RivalJob rival;
  private final long inFlightMillis;
  private boolean slow;
  private long batches;
  private long newestStart;
  private long lossInStart = -1;

  /** Takes the topics that exist, each with the contract's output that it stands for. */
  public Broker(
      Map<String, String> outputsByTopic, int partitions, BrokerLimits limits, long seed) {
    this.limits = limits;
    this.partitions = partitions;
    this.draws = new SplittableRandom(seed);
    SplittableRandom habits = new SplittableRandom(~seed);
    this.inFlightMillis = habits.nextBoolean() ? SLOW_MILLIS : SLOWEST_MILLIS;
    this.recordsOutrunOutages = habits.nextDouble() < OUTRUNNING_SHARE;
    this.offersVersion2 = habits.nextBoolean() && limits.allowsVersion2();
    this.outputsByTopic = outputsByTopic;
  }

  /** Lets a wait with a time-out end before the answer comes. */
  public void beginSlowly() {
    slow = true;
  }

  /**
   * A slow broker recovers once the job has outwaited it or has restarted, so it costs a job that
   * heeds its time-out one restart.
   */
  boolean answersWithin(long waitedMillis, long deliveryMillis, int restarts) {
    slow &= restarts == 0 && waitedMillis < Math.min(inFlightMillis, deliveryMillis);
    return !slow;
  }

  public void shareWith(RivalJob other) {
    rival = other;
  }

  /** Whether another job takes this id, just before its transaction is committed. */
  boolean rivalTakes(String id) {
    return rival != null && rival.takes(id);
  }

  public BrokerLimits limits() {
    return limits;
  }

  /** How many partitions each topic has. */
  public int partitions() {
    return partitions;
  }

  /** Where a producer's next batch of records with no key goes. */
  public int anyPartition() {
    return draws.nextInt(partitions);
  }

  /** Those that the spec names, and any other that a transaction has written to. */
  public List<String> topics() {
    return Stream.concat(
            outputsByTopic.keySet().stream(),
            ids.values().stream().flatMap(id -> id.topics().stream()))
        .distinct()
        .sorted()
        .toList();
  }

  /** The ids with a transaction under way that have ever written to one of the topics. */
  public Map<String, ProducerEpoch> ongoing(Collection<String> topics) {
    Map<String, ProducerEpoch> ongoing = new TreeMap<>();
    ids.forEach(
        (inStore, id) -> {
          if (id.isOngoing() && topics.stream().anyMatch(id.topics()::contains)) {
            ongoing.put(id.name, id.current());
          }
        });
    return ongoing;
  }

  /** The contract's output that a topic stands for. */
  public String output(String topic) {
    String output = outputsByTopic.get(topic);
    if (output == null) {
      throw new EngineFailure(
          "The job writes to \"%s\", but the contract's outputs are %s. Add it to them."
              .formatted(topic, new TreeMap<>(outputsByTopic).keySet()));
    }
    return output;
  }

  TransactionalId id(int cluster, String name) {
    return ids.computeIfAbsent(
        cluster == 0 ? name : name + " on cluster " + (cluster + 1),
        inStore -> new TransactionalId(name, inStore, ids.size()));
  }

  /** A number that rises with every start of the job, though a new job counts attempts from 0. */
  long start(String jobId, int attempt) {
    long start =
        ((long) jobs.computeIfAbsent(jobId, first -> jobs.size()) << Integer.SIZE) + attempt;
    newestStart = Math.max(newestStart, start);
    return start;
  }

  /**
   * A connector's sink never sends a record again, and a job that heeds its failure restarts. For
   * one that goes on, a further failure is only a further chance to restart, which would mend the
   * loss. So the worst that the broker can do is to be back in time for all else.
   */
  void sinkLostRecord(long start) {
    lossInStart = Math.max(lossInStart, start);
  }

  boolean isBackForSinks() {
    return lossInStart == newestStart;
  }

  /**
   * How long an unflushed record is on its way. Short shows duplicates best, and long shows loss.
   */
  long inFlightMillis() {
    return inFlightMillis;
  }

  String nextBatch() {
    return PlainBatches.name(batches++);
  }
}
