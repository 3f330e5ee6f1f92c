package dev.tidemark.report.text;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Proof;
import dev.tidemark.verdict.Proof.Aspect;
import dev.tidemark.verdict.Scope;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a pass leads with. Each text is null if it has nothing to say, as for a run that did not
 * pass.
 */
public record ProofText(List<Proof> proofs, boolean lacksTheUpgrade) {
  private static final String UPGRADE =
      "the upgrade: rows across it could be lost, repeated or wrong, and this run would pass. What is proved holds only for this commit by itself";
  private static final Set<Aspect> OF_COUNTS = Set.of(Aspect.DUPLICATES, Aspect.LOSS);

  public static ProofText of(RunStatus run) {
    return run.outcome() == RunStatus.Result.PASS
        ? of(run.scope(), run.coverage().keySet())
        : new ProofText(List.of(), false);
  }

  static ProofText of(Scope scope, Set<String> cells) {
    return new ProofText(Proof.of(scope, cells), scope.leavesOutRowsAcrossTheUpgrade());
  }

  /** One line for each output. */
  public @Nullable String proved() {
    return lines(proofs.stream().map(proof -> proof.output() + ": " + aspects(proof)));
  }

  /** The gaps that leave an output's logic unchecked. */
  public @Nullable String unproved() {
    Stream<String> ofOutputs =
        proofs.stream()
            .filter(proof -> proof.lacksValues() || !proof.uncheckedFields().isEmpty())
            .map(
                proof ->
                    proof.output()
                        + ": "
                        + (proof.lacksValues()
                            ? "its values"
                            : String.join(", ", proof.uncheckedFields()))
                        + " could be wrong, and this run would pass");
    return lines(Stream.concat(Stream.of(UPGRADE).filter(line -> lacksTheUpgrade), ofOutputs));
  }

  private static String aspects(Proof proof) {
    Set<Aspect> tested = proof.aspects();
    String others = list(Stream.of(Aspect.values()).filter(each -> !tested.contains(each)));
    return tested.isEmpty()
        ? "nothing"
        : withBounds(proof) + (others.isEmpty() ? "" : "; not " + others);
  }

  /** As in "values, duplicates and loss in sums only, order". */
  private static String withBounds(Proof proof) {
    if (proof.bounds().isEmpty()) {
      return list(proof.aspects().stream());
    }
    String counts =
        proof.aspects().stream()
            .filter(OF_COUNTS::contains)
            .map(Aspect::toString)
            .collect(Collectors.joining(" and "));
    String bounds =
        proof.bounds().stream()
            .map(bound -> bound.toString().replace('-', ' '))
            .collect(Collectors.joining(" and "));
    return proof.aspects().stream()
        .map(aspect -> OF_COUNTS.contains(aspect) ? counts + " " + bounds : aspect.toString())
        .distinct()
        .collect(Collectors.joining(", "));
  }

  private static String list(Stream<Aspect> aspects) {
    return aspects.map(Aspect::toString).collect(Collectors.joining(", "));
  }

  private static @Nullable String lines(Stream<String> lines) {
    return lines.reduce((above, line) -> above + "\n" + line).orElse(null);
  }
}
