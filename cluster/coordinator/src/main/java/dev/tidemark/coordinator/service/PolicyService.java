package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.Peers;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.setup.Policy;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Retention;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Member;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoublePredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one coordinator's file from undoing what the others say. A newcomer must have the leader's
 * {@link Policy}, and retention shortens only once every member's file says so.
 */
public final class PolicyService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyService.class);
  private static final long ROUND_MILLIS = 500;
  private static final int ASK_MILLIS = 3_000;

  private final CoordinatorConfig config;
  private final Proposer proposer;
  private final Queries queries;
  private final Peers peers;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("policy"));

  public PolicyService(CoordinatorConfig config, Proposer proposer, Queries queries, Peers peers) {
    this.config = config;
    this.proposer = proposer;
    this.queries = queries;
    this.peers = peers;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  public void start() {
    thread.scheduleWithFixedDelay(this::round, 0, ROUND_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** That of this node's file. */
  public Policy own() {
    return Policy.of(config);
  }

  /** Blocks. */
  void requireAlike(Member joiner) {
    Policy theirs =
        ask(joiner)
            .orElseThrow(
                () ->
                    new ApiException(ApiError.Code.UNAVAILABLE, joiner.id() + " does not answer"));
    Optional<String> key = own().differenceFrom(theirs);
    if (key.isPresent()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "%s runs with other '%s' than the leader, %s. Make their files alike, and restart it."
              .formatted(joiner.id(), key.get(), config.self().id()));
    }
  }

  private Optional<Policy> ask(Member member) {
    return peers
        .call(member, Call.get("/v1/replica/policy").within(ASK_MILLIS))
        .map(answer -> answer.as(Policy.class));
  }

  /** Blocks. On the leader, saves the retention of its file if it may. */
  public void round() {
    try {
      Retention wanted = retentionOf(config);
      if (proposer.leads()
          && proposer.allows(ClusterVersion.PREVIOUS)
          && !wanted.equals(queries.retention())) {
        Retention saved = Threads.await(proposer.read(queries::retention));
        Optional<Retention> next =
            saved.isSettledIn(config.cluster())
                ? Optional.of(wanted).filter(own -> mayReplace(saved))
                : longest(saved);
        next.ifPresent(each -> Threads.await(proposer.propose(new Command.Retain(each))));
      }
    } catch (RuntimeException e) {
      LOG.debug("The members' retention will be compared again", e);
    }
  }

  /** Of all the members' files and a restored backup, if each member has answered. */
  private Optional<Retention> longest(Retention restored) {
    double days = own().retentionDays();
    for (Member other : peers.others()) {
      Optional<Policy> theirs = ask(other);
      if (theirs.isEmpty()) {
        return Optional.empty();
      }
      days = Math.max(days, theirs.get().retentionDays());
    }
    Retention files = retentionOf(config.withRetentionDays(days));
    return Optional.of(
        files.millis() >= restored.millis() ? files : restored.inheritedBy(config.cluster()));
  }

  public static Retention retentionOf(CoordinatorConfig config) {
    return new Retention(config.retention().toMillis(), config.cluster());
  }

  private boolean mayReplace(Retention saved) {
    if (config.retention().toMillis() >= saved.millis()) {
      return true;
    }
    // The files of a restored cluster are new, so the default in them is nobody's choice.
    double days = own().retentionDays();
    DoublePredicate consents =
        each ->
            each <= days
                && (saved.cluster().equals(config.cluster())
                    || each != CoordinatorConfig.RETENTION_DAYS);
    return consents.test(days)
        && peers.others().stream()
            .allMatch(
                other -> ask(other).filter(its -> consents.test(its.retentionDays())).isPresent());
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
