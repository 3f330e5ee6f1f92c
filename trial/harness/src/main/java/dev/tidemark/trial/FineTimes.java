package dev.tidemark.trial;

import dev.tidemark.oracle.fine.FineColumn;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.CopiedTimes;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenarios;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipFile;

/**
 * The copies of times, which must keep their digits below a millisecond. A trial's times have none,
 * since a right job may compute with them or without. So a seed that has passed is executed again
 * with such digits, and then only the copies are judged. The digests stay the first's. A copy that
 * is then no event's time takes one more execution, without them, to tell it from a constant.
 *
 * @param withItems the outputs whose copies of opaque fields are judged too
 */
record FineTimes(List<FineColumn> columns, List<String> withItems) {
  private static final String HOW =
      "This showed when the seed was executed again with such digits in its times. If the producers write none, add '%s: true' under assume."
          .formatted(Assumption.WHOLE_MILLISECONDS);

  private static final String PARQUET = "org/apache/parquet/hadoop/ParquetWriter.class";

  static FineTimes of(Spec spec, Scenarios scenarios, Queries queries) {
    if (spec.assume().has(Assumption.WHOLE_MILLISECONDS)) {
      return new FineTimes(List.of(), List.of());
    }
    CopiedTimes byFormulas = new CopiedTimes(spec.contract());
    return new FineTimes(
        FineColumn.of(
            spec, output -> queries.copiedTimes(output).orElseGet(() -> byFormulas.in(output))),
        scenarios.outputsWithFineItems());
  }

  private static boolean hasParquet(Path jar) {
    if (!Files.isRegularFile(jar)) {
      return Files.exists(jar.resolve(PARQUET));
    }
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      return zip.getEntry(PARQUET) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** No spec says that an output is Parquet files, but it can be only if a jar has the library. */
  boolean any(List<Path> jars) {
    return !withItems.isEmpty()
        || columns.stream().anyMatch(column -> !column.onlyInParquet())
        || (!columns.isEmpty() && jars.stream().anyMatch(FineTimes::hasParquet));
  }

  /** Of a seed that has passed, and then with such digits has these findings or did not end. */
  static Verdict verdict(Verdict first, Observations fine, List<Finding> found) {
    Ending.Kind kind = fine.verdict().ending();
    Ending ending =
        kind.ranToEnd() ? Ending.FINISHED : new Ending(kind, fine.verdict().reason() + "\n" + HOW);
    List<Finding> told = found.stream().map(finding -> finding.withSentence(HOW)).toList();
    return Answers.revised(first, told, ending, kind.ranToEnd(), fine.faults());
  }
}
