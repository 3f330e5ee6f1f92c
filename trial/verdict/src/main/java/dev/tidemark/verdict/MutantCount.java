package dev.tidemark.verdict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How well {@link Proof.Aspect#VALUES} was put to the test: which mistakes in the contract the job
 * could not have had. A verdict stores it as cells of its coverage.
 *
 * @param total the contract's mutants, each of which has one mistake
 * @param toldApart those that give other rows than the contract on an input that the job was given
 * @param survivors the others, by their mistakes. Some may give the same rows on every input
 * @param notMeasured the parts of the contract that have no mutants, each with the reason
 */
public record MutantCount(
    int total, int toldApart, List<String> survivors, List<String> notMeasured) {
  private static final String GROUP = "mutants/";
  private static final String TOTAL = GROUP + "total/";
  private static final String SURVIVOR = GROUP + "survivor/";
  private static final String NOT_MEASURED = GROUP + "not-measured/";

  public MutantCount {
    if (toldApart + survivors.size() != total) {
      throw new IllegalArgumentException(
          "%d mutants are not %d and %s".formatted(total, toldApart, survivors));
    }
  }

  public static MutantCount of(int total, List<String> survivors, List<String> notMeasured) {
    return new MutantCount(total, total - survivors.size(), survivors, notMeasured);
  }

  /** All trials of a commit that have these cells have the same. It is null if none has. */
  public static @Nullable MutantCount in(Collection<String> cells) {
    List<String> totals = after(TOTAL, cells);
    List<String> survivors = after(SURVIVOR, cells);
    if (totals.size() != 1 || !totals.get(0).matches("\\d{1,9}")) {
      return null;
    }
    int total = Math.max(Integer.parseInt(totals.get(0)), survivors.size());
    return of(total, survivors, after(NOT_MEASURED, cells));
  }

  private static List<String> after(String prefix, Collection<String> cells) {
    return cells.stream()
        .filter(cell -> cell.startsWith(prefix))
        .map(cell -> cell.substring(prefix.length()))
        .sorted()
        .toList();
  }

  public List<String> cells() {
    List<String> cells = new ArrayList<>(List.of(TOTAL + total));
    survivors.forEach(name -> cells.add(SURVIVOR + name));
    notMeasured.forEach(part -> cells.add(NOT_MEASURED + part));
    return cells;
  }

  public static boolean isCell(String cell) {
    return cell.startsWith(GROUP);
  }
}
