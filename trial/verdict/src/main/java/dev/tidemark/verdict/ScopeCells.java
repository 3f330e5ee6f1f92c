package dev.tidemark.verdict;

import dev.tidemark.verdict.Scope.Assumed;
import dev.tidemark.verdict.Scope.Gap;
import dev.tidemark.verdict.Scope.Size;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Scope} and of {@link Target}s: cells of a verdict's coverage, of
 * which a commit stores each name once and a verdict one bit. Nothing else spells or parses them.
 */
record ScopeCells(
    List<Assumed> assumed, List<Gap> gaps, List<Target> targets, @Nullable Size size) {
  private static final String ASSUMED = "assumed";
  private static final String NOT_CHECKED = "not-checked";
  private static final String REQUIRED = "not-checked-but-required";
  private static final String MISSED = "missed";
  private static final String MET = "met";
  private static final String SIZE = "size";

  static final Set<String> GROUPS = Set.of(ASSUMED, NOT_CHECKED, REQUIRED, MISSED, MET, SIZE);

  /** Skips the cells that are no part of a scope. */
  static ScopeCells read(Collection<String> cells) {
    List<Assumed> assumed = new ArrayList<>();
    List<Gap> gaps = new ArrayList<>();
    List<Target> targets = new ArrayList<>();
    Size size = null;
    for (String cell : new TreeSet<>(cells)) {
      String[] parts = cell.split("/", 3);
      if (parts.length < 3) {
        continue;
      }
      String name = parts[1].replace("%2F", "/").replace("%25", "%");
      switch (parts[0]) {
        case ASSUMED -> assumed.add(new Assumed(name, parts[2]));
        case NOT_CHECKED, REQUIRED -> gaps.add(new Gap(name, parts[2], parts[0].equals(REQUIRED)));
        case MISSED, MET -> targets.add(new Target(name, parts[2], parts[0].equals(MET)));
        case SIZE -> size = sizeIn(cell);
        default -> {}
      }
    }
    return new ScopeCells(assumed, gaps, targets, size);
  }

  List<String> written() {
    List<String> cells = new ArrayList<>();
    assumed.forEach(each -> cells.add(cell(ASSUMED, each.key(), each.value())));
    gaps.forEach(
        gap -> cells.add(cell(gap.required() ? REQUIRED : NOT_CHECKED, gap.what(), gap.why())));
    targets.forEach(each -> cells.add(cell(each.met() ? MET : MISSED, each.what(), each.why())));
    if (size != null) {
      cells.add(SIZE + "/" + size.events() + "/" + size.keys() + "/" + size.parallelism());
    }
    return cells;
  }

  static String groupOf(String cell) {
    return cell.split("/", 2)[0];
  }

  static boolean isOfATarget(String cell) {
    return Set.of(MISSED, MET).contains(groupOf(cell));
  }

  /** Whether one trial with this cell gives it to the run. Any other must be in all its trials. */
  static boolean needsOneTrial(String cell) {
    return isOfATarget(cell) || groupOf(cell).equals(ASSUMED);
  }

  static boolean isOfASize(String cell) {
    return groupOf(cell).equals(SIZE);
  }

  static Subject subject(String what, String why) {
    Subject.Kind kind =
        Stream.of(Subject.Kind.values())
            .filter(each -> what.startsWith(each.prefix))
            .findFirst()
            .orElseThrow();
    boolean empty = kind == Subject.Kind.OUTPUT && why.startsWith(Scope.NO_ROW);
    return new Subject(
        empty ? Subject.Kind.EMPTY_OUTPUT : kind, what.substring(kind.prefix.length()));
  }

  private static String cell(String group, String name, String text) {
    return group + "/" + name.replace("%", "%25").replace("/", "%2F") + "/" + text;
  }

  private static @Nullable Size sizeIn(String cell) {
    if (!cell.matches(SIZE + "(/\\d{1,18}){3}")) {
      return null;
    }
    String[] parts = cell.split("/", -1);
    return new Size(Long.parseLong(parts[1]), Long.parseLong(parts[2]), Long.parseLong(parts[3]));
  }
}
