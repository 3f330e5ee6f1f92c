package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.Team;
import java.util.List;
import java.util.OptionalLong;

/** A fleet of stub workers, and what is submitted to it. */
public interface Scenario {
  int SLOTS = 4;

  long seed();

  int workers();

  default int cores() {
    return workers() * SLOTS;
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
