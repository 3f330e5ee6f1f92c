package dev.tidemark.coordinator.schedule;

/**
 * Notices that hardly any trial of a run gets to its end on any worker. The run then ends with no
 * verdict saved on their word, so this asks for less than an {@link InconclusiveQuorum} does.
 *
 * <p>Broken machines fail fast, so the workers that were there when the evidence came are heard
 * first. Later ones are not waited for, and neither are absent ones if enough others agree: in a
 * fleet that keeps changing, both waits would never end.
 */
final class Hopelessness {
  static final int TRIALS = 4;

  private final String commit;
  private final Fleet fleet;
  private final Roster roster;
  private final InconclusiveQuorum quorum;
  private long evidentAtMillis = Long.MAX_VALUE;

  Hopelessness(String commit, Fleet fleet, Roster roster, InconclusiveQuorum quorum) {
    this.commit = commit;
    this.fleet = fleet;
    this.roster = roster;
    this.quorum = quorum;
  }

  boolean isAgreed(long nowMillis) {
    if (!quorum.hasWidelyDoubted(TRIALS)) {
      evidentAtMillis = Long.MAX_VALUE;
      return false;
    }
    evidentAtMillis = Math.min(evidentAtMillis, nowMillis);
    long credible =
        fleet.all().stream()
            .filter(agent -> agent.isCredible() && roster.mostlyFails(agent))
            .count();
    boolean enough =
        quorum.nobodyIsAway()
            || credible >= Math.min(Witnesses.SOUND, fleet.usual().workers() / 2 + 1)
            || roster.workersThatMostlyFail() >= Witnesses.CERTAIN;
    boolean plenty = credible >= Witnesses.CERTAIN;
    return enough
        && roster.noneBut(
            agent -> roster.mostlyFails(agent) || !isAwaited(agent, plenty), nowMillis);
  }

  /** With plenty of witnesses, a worker that is busy with other runs need not try this one. */
  private boolean isAwaited(WorkerState agent, boolean plenty) {
    return roster.proven(agent)
        || (plenty
            ? agent.holds.entrySet().stream()
                .anyMatch(
                    hold ->
                        hold.getKey().commit().equals(commit)
                            && hold.getValue().sinceMillis <= evidentAtMillis)
            : agent.joinedAtMillis <= evidentAtMillis);
  }
}
