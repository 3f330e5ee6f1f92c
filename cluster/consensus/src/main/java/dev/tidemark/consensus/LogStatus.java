package dev.tidemark.consensus;

import java.util.List;

/**
 * A node's view of itself, for operators and health checks.
 *
 * @param explanation one plain sentence: what the node does, or waits for and what would end that
 * @param waitingFor the members whose silence keeps this node from rejoining
 */
public record LogStatus(
    Phase phase,
    String explanation,
    List<String> waitingFor,
    boolean leader,
    long term,
    long committedIndex,
    long appliedIndex) {

  /** A node passes through these in order after every start. */
  public enum Phase {
    /** Its disk may be old, and it does not yet know what it may have forgotten. */
    REJOINING,
    /** Only if every founder's log is blank: it waits for {@link ReplicatedLog#found}. */
    UNFOUNDED,
    /** It knows, and is fetching that part of the log. */
    CATCHING_UP,
    /** Its log is whole and it may lead, but {@link ReplicatedState#isWhole} does not hold. */
    HEALING,
    /** It is a full member. The group may still lack a leader. */
    RECOVERED,
    /** It was closed, or has failed. */
    STOPPED
  }

  /** Whether the state holds all that the node may have forgotten, if not yet every file. */
  public boolean hasCaughtUp() {
    return phase == Phase.HEALING || phase == Phase.RECOVERED;
  }
}
