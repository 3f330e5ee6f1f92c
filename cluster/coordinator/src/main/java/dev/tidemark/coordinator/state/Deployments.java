package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each pipeline's commit in production. It does not expire, and its retention begins anew when
 * another replaces it, so that a rollback finds it.
 */
final class Deployments {
  private Deployments() {}

  static @Nullable Deployment of(Rows rows, String pipeline) {
    return rows.get(Key.deployment(pipeline), Deployment.class);
  }

  static List<Deployment> all(Rows rows) {
    List<Deployment> all = new ArrayList<>();
    rows.scan(
        Key.deployments(),
        Key.deployments(),
        (key, value) -> all.add(Documents.read(value, Deployment.class)));
    return all;
  }

  /** With the sizes at which its revision has run, as the API shows it. */
  static Deployment withSizes(Rows rows, Deployment stored) {
    String pipeline = stored.pipeline();
    Map<String, String> sizes = new TreeMap<>();
    for (String label : Revisions.of(rows, pipeline).labelsOf(stored.revisionOrLabel())) {
      if (Labels.hasRun(rows, pipeline, label)) {
        sizes.put(label, requireNonNull(Labels.holder(rows, pipeline, label)));
      }
    }
    return stored.withSizes(sizes);
  }

  /** The deployed commit, the others of its build, and the kept ones of its revision's sizes. */
  static Set<String> commitsOf(Rows rows, String pipeline) {
    Deployment deployment = of(rows, pipeline);
    if (deployment == null) {
      return Set.of();
    }
    Set<String> commits = new TreeSet<>(Set.of(deployment.commitId()));
    if (RetentionRule.followsUse(rows)) {
      commits.addAll(Builds.othersOf(rows, deployment.commitId()));
      for (String label : Revisions.of(rows, pipeline).keptWith(deployment.commit())) {
        if (Labels.book(rows, pipeline, label).isPresent()) {
          commits.add(requireNonNull(Labels.holder(rows, pipeline, label)));
        }
      }
    }
    return commits;
  }

  /**
   * Begins the retention of all that a mark keeps anew. A commit that was spared has lost its place
   * in the order of expiry, and without this would never expire once no mark keeps it.
   */
  static void renew(Change change, String pipeline) {
    commitsOf(change, pipeline).forEach(each -> RetentionRule.renew(change, each));
  }

  /** Not so for the other labels that share the deployed one's verdicts. */
  static boolean isDeployed(Rows rows, Plan run) {
    Deployment deployment = of(rows, run.pipeline());
    return deployment != null
        && deployment.commitId().equals(run.commit())
        && deployment.commit().equals(run.label());
  }

  static void mark(Change change, Command.Deploy command) {
    Deployment.Request request = command.request();
    Revisions revisions = Revisions.of(change, request.pipeline());
    String label =
        revisions.toMark(request.commit()).stream()
            .filter(each -> Labels.hasRun(change, request.pipeline(), each))
            .findFirst()
            .orElse(request.commit());
    String commit = Labels.holder(change, request.pipeline(), label);
    if (commit == null || Labels.wasOnlyRefused(change, commit, label)) {
      throw refusal(ApiError.Code.NOT_FOUND, request, "has not run on this cluster. Run it first");
    }
    Book book = change.get(Key.book(commit), Book.class);
    if (book == null) {
      throw refusal(
          ApiError.Code.EXPIRED, request, "has expired. Run that build under a new label");
    }
    if (isARepeat(change, request, book)) {
      return;
    }
    if (request.id() != null) {
      change.put(Key.deploymentRequest(book.number(), request.id()), new byte[0]);
    }
    Deployment former = of(change, request.pipeline());
    if (former != null) {
      if (former.commitId().equals(commit) && former.commit().equals(label)) {
        return;
      }
      renew(change, request.pipeline());
    }
    change.putJson(
        Key.deployment(request.pipeline()),
        new Deployment(
            request.pipeline(),
            label,
            commit,
            command.nowMillis(),
            revisions.stated(label).orElse(null),
            null));
  }

  /** Its label may since have come to stand for another size, or for mended content. */
  private static boolean isARepeat(Rows rows, Deployment.Request request, Book now) {
    String id = request.id();
    String pipeline = request.pipeline();
    Stream<Book> answerers =
        Labels.haveRevisions(rows)
            ? Revisions.of(rows, pipeline).everMarkedAs(request.commit()).stream()
                .flatMap(label -> Labels.booksEver(rows, pipeline, label))
            : Stream.of(now);
    return id != null
        && answerers.anyMatch(book -> rows.get(Key.deploymentRequest(book.number(), id)) != null);
  }

  private static ApiException refusal(ApiError.Code code, Deployment.Request request, String why) {
    return new ApiException(
        code,
        "Commit '%s' of pipeline '%s' %s, and then mark it as deployed."
            .formatted(request.commit(), request.pipeline(), why));
  }
}
