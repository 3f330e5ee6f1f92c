package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.JarIndexes;
import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.artifact.Replicator;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.PipelinePast;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.jar.JarComparison;
import dev.tidemark.protocol.jar.StampReaders;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.CommitIndex;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of a submission that reads and copies jars, and so blocks. */
public final class JarIntake {
  private final Proposer proposer;
  private final Queries queries;
  private final Replicator replicator;
  private final LocalChunks chunks;
  private final VersionService versions;
  private final JarIndexes indexes = new JarIndexes();

  public JarIntake(
      Proposer proposer,
      Queries queries,
      Replicator replicator,
      LocalChunks chunks,
      VersionService versions) {
    this.proposer = proposer;
    this.queries = queries;
    this.replicator = replicator;
    this.chunks = chunks;
    this.versions = versions;
  }

  /** Refuses what needs no look at the jars' bytes. */
  public void check(Submission given) {
    SubmissionRules.checkRequest(given);
    SubmissionRules.checkJars(given.jars());
    proposer.requireLeader();
  }

  /**
   * Returns a checked submission's command for the log, once the jars are whole and on a majority.
   */
  public Command.Submit admit(Submission given) {
    // No run of a newer harness exists before the upgrade, and so none of its verdicts.
    versions.require(
        Collections.max(List.of(ClusterVersion.PREVIOUS, ClusterVersion.of(given.harness()))));
    if (given.build() != null) {
      versions.require(Submission.BUILDS_SINCE);
    }
    long startMillis = Leadership.monotonicMillis();
    long epoch = queries.counters().epoch();
    List<Jar> checked = new ArrayList<>();
    replicator.secure(Jar.digests(given.jars()), epoch, () -> checked.addAll(checked(given)));
    Submission tested;
    try {
      tested =
          withRebuilds(asFirstBuilt(given.withJars(checked, 0).withRestamped(Map.of())), checked);
    } catch (IOException e) {
      throw new BadInputException("The jars cannot be read: " + e.getMessage(), e);
    }
    long uploadMillis =
        Math.max(0, given.uploadMillis()) + Leadership.monotonicMillis() - startMillis;

    return new Command.Submit(
        queries.pastExpiredLabels(tested.withJars(tested.jars(), uploadMillis)),
        epoch,
        System.currentTimeMillis());
  }

  private List<Jar> checked(Submission given) {
    PipelinePast past = queries.pastOf(given.pipeline());
    return given.jars().stream()
        .map(
            jar ->
                past.checked(jar, given.harness())
                    .orElseGet(() -> indexes.checked(jar, given.harness(), chunks::readPinned)))
        .toList();
  }

  public CommitIndex index(String commit) {
    proposer.requireLeader();
    return indexes.of(queries.commit(commit).jars(), chunks::readSomewhere);
  }

  /** Null unless this is the digest of a part of an index that was lately made. */
  public byte @Nullable [] indexPart(String sha256) {
    return indexes.part(sha256);
  }

  /** The jars whose index has this part. */
  public List<Jar> jarsIndexedBy(String sha256) {
    return indexes.jarsWithPart(sha256);
  }

  /**
   * A rebuild of a label's jars stands for the first build, on which all its trials go on running.
   * To a job that reads a stamp, a build with another is no rebuild.
   */
  private Submission asFirstBuilt(Submission given) throws IOException {
    String label = given.label();
    Commit first =
        label == null ? null : queries.commitBoundTo(given.pipeline(), label).orElse(null);
    if (first == null
        || !first.spec().equals(given.spec())
        || first.jars().size() != given.jars().size()) {
      return given;
    }
    JarComparison comparison = new JarComparison(chunks::readSomewhere);
    for (int i = 0; i < first.jars().size(); i++) {
      Jar was = first.jars().get(i);
      Jar now = given.jars().get(i);
      // Not by the digests: an earlier release took the first one on trust.
      Optional<String> difference =
          was.chunks().equals(now.chunks()) ? Optional.empty() : comparison.difference(was, now);
      if (difference.isPresent()) {
        throw new ApiException(
            ApiError.Code.CONFLICT,
            ("Commit '%s' of pipeline '%s' was first submitted with other jars: in %s, %s."
                    + " Give this one a new label with --commit.")
                .formatted(label, given.pipeline(), now.name(), difference.get()));
      }
    }
    StampReaders stamps = new StampReaders(chunks::readSomewhere);
    Optional<String> read = stamps.find(first.jars(), given.jars());
    if (read.isPresent()) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          ("Commit '%s' of pipeline '%s' was first submitted with another build: %s."
                  + " Give this one a new label with --commit, or leave that out.")
              .formatted(label, given.pipeline(), read.get()));
    }
    Submission rebuilt = given.withJars(first.jars(), 0);
    return proposer.allows(Submission.BUILDS_SINCE)
        ? rebuilt.withRestamped(stamps.changedKeys(first.jars(), given.jars()))
        : rebuilt;
  }

  /**
   * A failure at one size counts at the others, though CI has built the revision anew for each.
   *
   * @param sent the jars as they came, before any first build took their place
   */
  private Submission withRebuilds(Submission given, List<Jar> sent) throws IOException {
    Submission.Build build = given.build();
    if (build == null) {
      return given;
    }
    List<Jar> ownAsSent = sent.stream().limit(build.jars()).toList();
    Set<List<Jar>> others = new LinkedHashSet<>(List.of(ownAsSent));
    if (build.revision() != null) {
      for (Commit size : queries.commitsOf(given.pipeline(), build.revision())) {
        others.add(size.jars().stream().limit(build.jars()).toList());
      }
    }
    List<Jar> own = given.jars().stream().limit(build.jars()).toList();
    others.remove(own);
    StampReaders stamps = new StampReaders(chunks::readSomewhere);
    List<Submission.Rebuild> rebuilds = new ArrayList<>();
    for (List<Jar> other : others) {
      if (other.equals(ownAsSent) || isRebuild(other, own)) {
        rebuilds.add(
            new Submission.Rebuild(
                other.stream().map(Jar::contentSha256).toList(),
                List.copyOf(stamps.changedKeys(other, own).keySet())));
      }
    }
    return given.withBuild(build.withRebuilds(rebuilds));
  }

  private boolean isRebuild(List<Jar> first, List<Jar> second) throws IOException {
    JarComparison comparison = new JarComparison(chunks::readSomewhere);
    boolean same = first.size() == second.size();
    for (int i = 0; same && i < first.size(); i++) {
      same =
          first.get(i).chunks().equals(second.get(i).chunks())
              || comparison.difference(first.get(i), second.get(i)).isEmpty();
    }
    return same && new StampReaders(chunks::readSomewhere).find(first, second).isEmpty();
  }
}
