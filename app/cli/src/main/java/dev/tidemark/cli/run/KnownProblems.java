package dev.tidemark.cli.run;

import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.report.text.Figures;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The failures that a repository's teams know of, and have yet to mend. */
record KnownProblems(List<KnownProblem> problems) {
  /** A sentence about a run, and whether it is news that CI must stop for. */
  record Remark(boolean news, String text) {}

  KnownProblems {
    problems = problems == null ? List.of() : problems.stream().filter(Objects::nonNull).toList();
  }

  static KnownProblems read(Path file) {
    return SecretFiles.read(file, KnownProblems.class);
  }

  /** Of several entries for one finding, the one that expires last counts. */
  Remark about(KnownProblem.Sign sign, int trials, LocalDate today) {
    String what = "%s, in %s.".formatted(sign, Figures.count(trials, "trial"));
    KnownProblem entry =
        problems.stream()
            .filter(each -> each.covers(sign))
            .max(Comparator.comparing(KnownProblem::expires))
            .orElse(null);
    if (entry == null) {
      return new Remark(true, "NEW: " + what);
    }
    boolean expired = entry.hasExpired(today);
    return new Remark(
        expired,
        "%s %s: %s %s: %s"
            .formatted(
                expired ? "EXPIRED on" : "Known until",
                entry.expires(),
                what,
                entry.owner(),
                entry.note()));
  }
}
