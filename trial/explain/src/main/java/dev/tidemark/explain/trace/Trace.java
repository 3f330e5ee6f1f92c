package dev.tidemark.explain.trace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one trial ran of a team's own code, apart from the contract's models and generators.
 *
 * @param lines in the order in which each first ran
 * @param statements the SQL that the job gives to Flink
 * @param writes the first changes that it made to its state
 */
public record Trace(List<Line> lines, List<String> statements, List<Write> writes) {
  /**
   * @param entry as for a {@link Line}
   * @param words such as {@code seen.update(true)}
   */
  public record Write(String entry, String words) {}

  /**
   * One line of one method.
   *
   * @param file with its package's folders
   * @param entries the methods through which the engine came to it, as {@code Class#method}
   * @param outcomes a bit for each result that a comparison of the line has had
   * @param fields the names of the fields of its own class that it uses
   * @param values the first numbers and words that it read or computed
   */
  public record Line(
      String type,
      String method,
      String file,
      int number,
      List<String> entries,
      long outcomes,
      List<String> fields,
      List<String> values,
      boolean writesState,
      List<Site> sites) {
    public String key() {
      return type + "#" + method + ":" + number;
    }
  }

  /**
   * An instruction that ran, and what could stand in its place.
   *
   * @param constant the one that it loads, which may then be given any other value of its type
   */
  public record Site(String key, List<Way> ways, @Nullable Constant constant) {}

  /**
   * @param words such as "with min in place of max"
   * @param rarity 0 for the commonest slips. Those are tried first, since time may run out
   */
  public record Way(String words, int rarity) {}

  /**
   * @param type its descriptor's first letter: I, J, F, D, or L for a string
   */
  public record Constant(char type, String value) {}
}
