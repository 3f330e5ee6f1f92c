package dev.tidemark.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.verdict.Account;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the log. A command carries all that its effect depends on, the leader's clock
 * included, so every replica applies it alike. A changed meaning or a new field takes a new name,
 * which is written only once the cluster is at the version that it {@link #needs}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "command")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Command.Submit.class, name = "submit-1"),
  @JsonSubTypes.Type(value = Command.Rebind.class, name = "rebind-1"),
  @JsonSubTypes.Type(value = Command.Save.class, name = "save-1"),
  @JsonSubTypes.Type(value = Command.Contest.class, name = "save-2"),
  @JsonSubTypes.Type(value = Command.Testify.class, name = "save-3"),
  @JsonSubTypes.Type(value = Command.Attest.class, name = "save-4"),
  @JsonSubTypes.Type(value = Command.Hold.class, name = "hold-1"),
  @JsonSubTypes.Type(value = Command.MoveFailures.class, name = "move-failures-1"),
  @JsonSubTypes.Type(value = Command.Revisit.class, name = "revisit-1"),
  @JsonSubTypes.Type(value = Command.ChangeTrust.class, name = "trust-1"),
  @JsonSubTypes.Type(value = Command.Conclude.class, name = "conclude-1"),
  @JsonSubTypes.Type(value = Command.Explain.class, name = "explain-1"),
  @JsonSubTypes.Type(value = Command.Stop.class, name = "stop-1"),
  @JsonSubTypes.Type(value = Command.Tick.class, name = "tick-1"),
  @JsonSubTypes.Type(value = Command.Keep.class, name = "keep-harness-1"),
  @JsonSubTypes.Type(value = Command.RememberFleet.class, name = "fleet-1"),
  @JsonSubTypes.Type(value = Command.Configure.class, name = "configure-1"),
  @JsonSubTypes.Type(value = Command.PermitStop.class, name = "permit-stop-1"),
  @JsonSubTypes.Type(value = Command.Agree.class, name = "agree-1"),
  @JsonSubTypes.Type(value = Command.Seal.class, name = "agree-2"),
  @JsonSubTypes.Type(value = Command.Accept.class, name = "submit-2"),
  @JsonSubTypes.Type(value = Command.Share.class, name = "submit-3"),
  @JsonSubTypes.Type(value = Command.Reuse.class, name = "submit-4"),
  @JsonSubTypes.Type(value = Command.Spread.class, name = "spread-1"),
  @JsonSubTypes.Type(value = Command.Review.class, name = "review-1"),
  @JsonSubTypes.Type(value = Command.Count.class, name = "count-1"),
  @JsonSubTypes.Type(value = Command.Retain.class, name = "retain-1"),
  @JsonSubTypes.Type(value = Command.Complete.class, name = "complete-harness-1"),
  @JsonSubTypes.Type(value = Command.Raise.class, name = "version-1"),
  @JsonSubTypes.Type(value = Command.OfTeam.class, name = "of-team-1"),
  @JsonSubTypes.Type(value = Command.SetTeam.class, name = "team-1"),
  @JsonSubTypes.Type(value = Command.SetCredentials.class, name = "credentials-1"),
  @JsonSubTypes.Type(value = Command.Deploy.class, name = "deploy-1")
})
public sealed interface Command {
  /** So many bytes of verdicts take some tens of milliseconds to count. */
  int SLICE_BYTES = 4 << 20;

  default ClusterVersion needs() {
    return ClusterVersion.PREVIOUS;
  }

  /**
   * Accepts a run.
   *
   * @param epoch the epoch in which a majority vouched for the chunks
   */
  record Submit(Submission submission, long epoch, long nowMillis) implements Command {}

  /**
   * In older logs only: a submit that may take its label from a commit that was only ever refused.
   */
  record Rebind(Submit submit) implements Command {}

  /**
   * A {@link Rebind} that knows a repeat by its id, shares no unfinished run among names to
   * supersede by, and counts only one slice of the verdicts that it reuses.
   */
  record Accept(Submit submit, int sliceBytes) implements Command {}

  /** An {@link Accept} whose label, if it is new, shares a commit that has the same content. */
  record Share(Accept accept) implements Command {}

  /**
   * A {@link Share} that may take the verdicts of other jars. See {@link ReuseRule}.
   *
   * @param failuresSeen the pipeline's count of {@link LateFailures} before the offers were sought
   */
  record Reuse(Share share, List<Likeness> offers, long failuresSeen) implements Command {}

  /**
   * Makes a run's failure count against other commits. See {@link LateFailures}.
   *
   * @param below the commits of runs with a lower number are still to be compared; 0 if none is
   */
  record Spread(long run, List<Link> links, long below) implements Command {
    record Link(String commit, Likeness likeness) {}
  }

  /** Looks at the next few of the {@link WaitingRuns} of a run that has changed. */
  record Review(long run) implements Command {
    @Override
    public ClusterVersion needs() {
      return ClusterVersion.V0_10;
    }
  }

  /** Has a run count the next slice of the verdicts that were saved before it. */
  record Count(long run, int sliceBytes, long nowMillis) implements Command {}

  /**
   * Saves what many workers reported.
   *
   * @param cells the coverage names that the executions' bitmaps refer to
   */
  record Save(
      List<Execution> executions,
      List<String> cells,
      List<Report.Loaded> loaded,
      List<Milestones> milestones,
      long nowMillis)
      implements Command {}

  /** In older logs only: what {@link Testify} was to a cluster of version 0.8. */
  record Contest(Save save, List<Contests.Note> notes) implements Command {}

  /**
   * A {@link Save} that also notes the executions of seeds whose failures wait for a witness, and
   * what its executions have read.
   */
  record Testify(Save save, List<Findings.Note> notes, List<Readings.Note> reads)
      implements Command {
    @JsonCreator
    public Testify {
      reads = reads == null ? List.of() : reads;
    }

    public Testify(Save save, List<Findings.Note> notes) {
      this(save, notes, List.of());
    }
  }

  /**
   * A {@link Testify} with the reads of the failures that it does not save, or that were cut short.
   */
  record Attest(Testify testify, List<FailureIntake.Note> failures) implements Command {
    @Override
    public ClusterVersion needs() {
      return ClusterVersion.V0_10;
    }
  }

  /**
   * Tells which of some {@link FailureRows} count against a commit. See {@link Holding}.
   *
   * @param terms the commit's, when it was compared
   * @param after the rows that were compared have a number above this, and up to {@code upTo}
   */
  record Hold(String commit, Holding.Terms terms, long after, long upTo, List<Holding.Link> links)
      implements Command {
    @Override
    public ClusterVersion needs() {
      return ClusterVersion.V0_10;
    }
  }

  /** Gives the next few commits their {@link FailureRows}. See {@link EarlierFailures}. */
  record MoveFailures() implements Command {
    @Override
    public ClusterVersion needs() {
      return ClusterVersion.V0_10;
    }
  }

  /**
   * Says whose word counts.
   *
   * @param machineIsHere whether the machine to distrust has a live worker, or may be among the
   *     {@link EarlierMachines}
   */
  record ChangeTrust(Trust.Change change, boolean machineIsHere, long nowMillis)
      implements Command {}

  /** Looks through the next slice of a commit's passes after a distrust. See {@link Vouching}. */
  record Revisit(String commit, long nowMillis) implements Command {
    @Override
    public ClusterVersion needs() {
      return ClusterVersion.V0_10;
    }
  }

  /** Fixes how a complete run's coverage is read, unless that is fixed. */
  record Conclude(String run, Conclusion conclusion) implements Command {}

  /** Saves the account of a failed seed, unless it has one. */
  record Explain(String commit, Account account) implements Command {}

  /** Records the fleet that a later leader should expect. */
  record RememberFleet(FleetSize fleet) implements Command {}

  /** Sets the numbers by which later commands are applied. */
  record Configure(Settings settings) implements Command {}

  /** Replaces the list of coordinators that may stop, unless it has changed. */
  record PermitStop(StopPermits permits) implements Command {}

  /** Ends a run early, unless it has ended. */
  record Stop(String run, RunStatus.State state, String reason, long nowMillis)
      implements Command {}

  /**
   * Begins a new epoch, ages the cluster and drops what is past retention.
   *
   * @param elapsedMillis by the leader's monotonic clock
   */
  record Tick(long elapsedMillis, long retentionMillis) implements Command {}

  /**
   * Keeps a release, unless its harness version has one.
   *
   * @param epoch the epoch in which a majority vouched for the chunks
   */
  record Keep(KeptHarness harness, long epoch) implements Command {}

  /** Keeps a release in place of a partial copy, if that is still the one that is kept. */
  record Complete(Keep keep, String partialSha256) implements Command {}

  /** Sets the least retention. */
  record Retain(Retention retention) implements Command {}

  /** Raises the cluster's version. Every member has said that it supports the new one. */
  record Raise(ClusterVersion version) implements Command {
    @Override
    public ClusterVersion needs() {
      return ClusterVersion.NONE;
    }
  }

  /** Marks a commit as its pipeline's release in production. */
  record Deploy(Deployment.Request request, long nowMillis) implements Command {}

  /**
   * Applies a command unless another team owns the pipeline. A new pipeline becomes this team's.
   *
   * @param pipeline null for a {@link Stop}, whose run names it
   */
  record OfTeam(String team, @Nullable String pipeline, Command inner) implements Command {}

  /** Makes or changes a team. */
  record SetTeam(Team.Request request) implements Command {}

  /** Replaces a cluster's tokens and authorities, unless they have changed since they were read. */
  record SetCredentials(String cluster, Credentials credentials) implements Command {}

  /** In older logs only: every member knew these words. */
  record Agree(List<String> words) implements Command {}

  /** In older logs only: an agreement that begins cluster version 0.6. */
  record Seal(Agree agree) implements Command {}

  /**
   * One execution of a trial.
   *
   * @param verdict as {@link VerdictCodec} writes it
   * @param worker the hash of the worker's machine, or of its id in older logs
   * @param confirmed whether an inconclusive result was seen widely enough to blame the trial
   * @param alone whether there is no other worker to recheck on
   * @param locating as in {@link Report.Result}
   * @param jdk null in logs from before cluster version 0.8
   */
  record Execution(
      String commit,
      long seed,
      byte[] verdict,
      byte[] coverage,
      int worker,
      int process,
      long wallMillis,
      boolean confirmed,
      boolean alone,
      @Nullable String difference,
      boolean locating,
      @Nullable Integer jdk) {}

  /** When a run's first seed was leased, its first trial began, and its last seed was leased. */
  record Milestones(long run, long leasedAtMillis, long begunAtMillis, long drainedAtMillis) {}

  /** What a command answers: a run's id, the fates of executions, or a refusal. */
  record Reply(@Nullable String run, List<Receipt.Fate> fates, @Nullable ApiError refusal) {
    static Reply ofRun(@Nullable String run) {
      return new Reply(run, List.of(), null);
    }
  }
}
