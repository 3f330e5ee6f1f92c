package dev.tidemark.explain.place;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.explain.place.Bench.Effect;
import dev.tidemark.explain.place.SqlEdits.Edit;
import dev.tidemark.explain.trace.Tweak;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.JobMap.Node;
import dev.tidemark.verdict.Texts;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Tries changes to a job's SQL, until one mends it. */
final class SqlSearch {
  private static final int MOST_TRIES = 40;
  private static final int LINE_CHARACTERS = 160;
  private static final int TOKENS_AROUND = 2;

  private final Bench bench;
  private final Spec spec;
  private final KeyHistory history;

  SqlSearch(Bench bench, Spec spec, KeyHistory history) {
    this.bench = bench;
    this.spec = spec;
    this.history = history;
  }

  Place run(List<Edit> edits, BooleanSupplier outOfTime) {
    for (Edit edit : edits.subList(0, Math.min(MOST_TRIES, edits.size()))) {
      if (outOfTime.getAsBoolean()) {
        break;
      }
      Tweak tweak = Tweak.ofSql(edit.statement().text(), edit.result());
      if (bench.effectOf(tweak) == Effect.MENDS) {
        KeyHistory mended = bench.examine(tweak).history();
        return new Place(
            mended == null ? List.of() : operatorOf(edit, mended),
            Locator.MENDED,
            List.of(new Suspect(whereIs(edit), lineOf(edit), edit.words(), "")),
            Place.Ran.NOTHING);
      }
    }
    return Place.UNKNOWN;
  }

  /**
   * The mend changes the plan of the operator that has the clause, and often of those that carry
   * its columns to it. Of these, the one whose plan spells most of the mended words has it.
   */
  private List<Node> operatorOf(Edit edit, KeyHistory mended) {
    List<String> same = mended.wiring().stream().map(Node::clause).toList();
    List<Node> differing = new Owners(history).differingFrom(mended);
    List<String> words =
        edit.statement().words(edit.from() - TOKENS_AROUND, edit.to() + TOKENS_AROUND).stream()
            .filter(word -> !List.of("(", ")", ",", "AS", "SELECT").contains(word))
            .toList();
    List<Node> replanned =
        history.wiring().stream()
            .filter(node -> node.clause() != null && !same.contains(node.clause()))
            .sorted(
                Comparator.comparingLong((Node node) -> -spelledBy(node, words))
                    .thenComparing(node -> !differing.contains(node)))
            .toList();
    return (replanned.isEmpty() ? differing : replanned)
        .stream().limit(1).map(this::wholeOf).toList();
  }

  private static long spelledBy(Node node, List<String> words) {
    SqlText clause = SqlText.of(Objects.requireNonNull(node.clause()));
    return words.stream().filter(clause.words(0, clause.size())::contains).count();
  }

  /** The planner splits an aggregate into a local and a global half, which are one clause. */
  private Node wholeOf(Node node) {
    return history.wiring().stream()
        .filter(next -> next.name().startsWith("Global") && next.from().contains(node.id()))
        .findFirst()
        .orElse(node);
  }

  private static String lineOf(Edit edit) {
    String text = edit.statement().text();
    int offset = edit.statement().offsetOf(edit.from(), edit.to());
    int start = Math.max(text.lastIndexOf('\n', offset - 1) + 1, offset - LINE_CHARACTERS / 2);
    int end = text.indexOf('\n', offset);
    return Texts.start(
        text.substring(start, end < 0 ? text.length() : end).strip(), LINE_CHARACTERS);
  }

  /**
   * The same tokens in a row are the same statement, whatever a runner has done to its comments.
   */
  private String whereIs(Edit edit) {
    SqlText statement = edit.statement();
    for (var file : spec.pipeline().files().entrySet()) {
      SqlText script =
          SqlText.of(new String(Base64.getDecoder().decode(file.getValue()), UTF_8)).essence();
      int first =
          Collections.indexOfSubList(
              script.words(0, script.size()), statement.words(0, statement.size()));
      if (first >= 0) {
        int offset = script.offsetOf(first + edit.from(), first + edit.to());
        long line = 1 + script.text().chars().limit(offset).filter(each -> each == '\n').count();
        return file.getKey().substring(file.getKey().lastIndexOf('/') + 1) + ":" + line;
      }
    }
    return "The job's SQL";
  }
}
