package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The executions of one seed that disagreed with its saved verdict, each different. None is
 * dropped: a seed that is saved and rechecked is never leased again, a coordinator closes its
 * inquest once, and that bounds them.
 *
 * @param commit null in a row from before cluster version 0.9, which names no machines
 * @param savedOnlyOn as {@link Rerun#onlyOn}, of the saved verdict
 */
record Reruns(List<Rerun> all, @Nullable String commit, @Nullable Integer savedOnlyOn) {

  /**
   * One of them.
   *
   * @param difference the first trace event in which it differs, if the worker could tell
   * @param onlyOn the hash of the one machine that gave this result; null if others may have too
   */
  record Rerun(Verdict verdict, @Nullable String difference, @Nullable Integer onlyOn) {}

  /** Adds a new result, or what this execution tells of a known one. False if it tells nothing. */
  boolean keep(Rerun rerun) {
    for (int i = 0; i < all.size(); i++) {
      Rerun known = all.get(i);
      if (known.verdict.agreesWith(rerun.verdict)) {
        Rerun merged =
            new Rerun(
                known.verdict,
                known.difference == null ? rerun.difference : known.difference,
                Objects.equals(known.onlyOn, rerun.onlyOn) ? known.onlyOn : null);
        all.set(i, merged);
        return !merged.equals(known);
      }
    }
    return all.add(rerun);
  }

  /** The saved verdict and the reruns, but for those that only a distrusted machine gave. */
  List<Verdict> trusted(Verdict saved, Trust trust) {
    List<Integer> distrusted = trust.distrusted().stream().map(String::hashCode).toList();
    return Stream.concat(Stream.of(new Rerun(saved, null, savedOnlyOn)), all.stream())
        .filter(each -> each.onlyOn == null || !distrusted.contains(each.onlyOn))
        .map(Rerun::verdict)
        .toList();
  }

  /** Whether the machines that are trusted have concluded the seed, and all alike. */
  boolean agreeWithout(Verdict saved, Trust trust) {
    List<Verdict> left = trusted(saved, trust);
    return left.size() <= all.size()
        && left.stream().anyMatch(one -> one.outcome() != Outcome.INCONCLUSIVE)
        && left.stream().noneMatch(one -> one.ending() == Ending.Kind.DIVERGED)
        && left.stream()
            .noneMatch(one -> left.stream().anyMatch(other -> VerdictRule.contradict(one, other)));
  }

  static Reruns load(Rows rows, long commitNumber, long seed) {
    Reruns found = rows.get(Key.then(Key.rerunsOf(commitNumber), seed), Reruns.class);
    return found == null ? new Reruns(new ArrayList<>(), null, null) : found;
  }
}
