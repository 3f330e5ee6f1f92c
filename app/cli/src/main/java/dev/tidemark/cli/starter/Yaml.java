package dev.tidemark.cli.starter;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tidemark.spec.DraftMark;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Lines of YAML with a remark beside them, which no YAML library writes. */
final class Yaml {
  private static final int REMARK_COLUMN = 36;

  private final StringBuilder text = new StringBuilder();

  void line(int depth, String line) {
    text.append("  ".repeat(depth)).append(line).append('\n');
  }

  void line(int depth, String line, String remark) {
    String padding = " ".repeat(Math.max(1, REMARK_COLUMN - 2 * depth - line.length()));
    line(depth, line + padding + "# " + remark);
  }

  /** A line that was copied or guessed from the job. */
  void confirm(int depth, String line, String meaning) {
    line(depth, line, DraftMark.CONFIRM + ": " + meaning);
  }

  /** A line by which a run checks less, or takes something on trust. */
  void weaken(int depth, String line, String meaning) {
    line(depth, line, DraftMark.BY_HAND + ": " + meaning);
  }

  static String list(Collection<String> items) {
    return items.stream().map(Yaml::quoted).toList().toString();
  }

  static String oneOrList(List<String> items) {
    return items.size() == 1 ? quoted(items.get(0)) : list(items);
  }

  static String inline(Map<String, String> entries) {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    entries.forEach((name, value) -> text.add(quoted(name) + ": " + quoted(value)));
    return text.toString();
  }

  /** Nothing if the map is empty. */
  void map(int depth, String key, Map<String, String> entries) {
    if (!entries.isEmpty()) {
      line(depth, key + ":");
      entries.forEach((name, value) -> line(depth + 1, quoted(name) + ": " + quoted(value)));
    }
  }

  /** Text from the job, as one scalar whatever it holds. A JSON string is a YAML one too. */
  static String quoted(String value) {
    return value.matches("(?!(?i:null)$)[A-Za-z_][\\w./-]*")
        ? value
        : new TextNode(value).toString();
  }

  static String duration(long millis) {
    if (millis % 1_000 != 0) {
      return millis + "ms";
    }
    if (millis == 0 || millis % 60_000 != 0) {
      return millis / 1_000 + "s";
    }
    return millis % 3_600_000 != 0 ? millis / 60_000 + "m" : millis / 3_600_000 + "h";
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
