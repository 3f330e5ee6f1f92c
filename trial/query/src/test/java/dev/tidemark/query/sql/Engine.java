package dev.tidemark.query.sql;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Something that runs SQL. Values are boxes, big decimals, strings and those of java.time. */
interface Engine {
  /**
   * @param types each column's type in Flink's SQL, by name and in order
   */
  record Table(Map<String, String> types, List<List<@Nullable Object>> rows) {}

  /**
   * @param rowByRow whether each row of the one table gives its row, or a failure of its own
   */
  record Question(String sql, Map<String, Table> tables, boolean rowByRow) {}

  /**
   * @param types as {@link #type} spells them
   * @param failedRows why a row of the table gave none, by its place
   * @param failure why there is no answer at all
   */
  record Answer(
      List<String> types,
      List<List<@Nullable Object>> rows,
      Map<Integer, String> failedRows,
      @Nullable String failure) {
    static Answer none(String failure) {
      return new Answer(List.of(), List.of(), Map.of(), failure);
    }
  }

  List<Answer> answer(List<Question> questions) throws Exception;

  /** Without what bears on no value: nullness, and the length of a string. */
  static String type(String sql) {
    // Before 2.3 a TIME may have a fraction though its type has no digits, so only values tell.
    return (CalciteEngine.RELEASE.knowsDigitsOfTime()
            ? sql
            : sql.replaceAll("TIME\\(\\d\\)", "TIME"))
        .replaceAll(" NOT NULL| \\*ROWTIME\\*", "")
        .replaceAll("(VAR)?CHAR(\\(\\d+\\))?", "STRING")
        .replace("INTEGER", "INT")
        .replace("REAL", "FLOAT")
        .replaceAll(".*MAP.*", "MAP");
  }
}
