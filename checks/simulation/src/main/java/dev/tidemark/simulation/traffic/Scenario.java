package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.Team;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/** A fleet of stub workers, and what is submitted to it. */
public interface Scenario {
  long seed();

  int workers();

  default int slots() {
    return 4;
  }

  default int cores() {
    return workers() * slots();
  }

  List<Team> teams();

  /** In the order of their arrival. */
  List<Job> jobs();

  /** What a new runner costs a slot. */
  int startMillis();

  /** How many times longer a seed without shortcuts takes than another. */
  default double dearFactor() {
    return 1;
  }

  /** How many times longer the seed takes than others of its kind. */
  default double spread(long trialSeed) {
    return new SplittableRandom(trialSeed).nextDouble(0.8, 1.2);
  }

  /** Whether a third of the workers is replaced each minute. */
  default boolean churn() {
    return false;
  }

  /** When the leader and one worker in 20 are lost for good. */
  default OptionalLong lossAtMillis() {
    return OptionalLong.empty();
  }

  /** Far more than it should take. */
  long patienceMillis();
}
