package dev.tidemark.logs.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsedFieldsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT CAST(d AS STRING) AS x FROM a
          true  | SELECT CAST(f AS STRING) AS x FROM (SELECT e AS f FROM (SELECT d AS e FROM a))
          true  | SELECT COUNT(DISTINCT d) AS x FROM a
          true  | SELECT COUNT(*) AS x FROM a GROUP BY k, d
          false | SELECT COUNT(DISTINCT k) AS x, SUM(d) AS y FROM a WHERE d >= 0 GROUP BY k HAVING MAX(d) > 1
          false | SELECT CAST(d AS DOUBLE) AS x, CAST(CAST(k AS DOUBLE) AS STRING) AS y FROM a
          """)
  void aZerosSignShowsInATextAndInAKey(boolean shows, String query) {
    String yaml =
        """
        pipeline: {name: any, jars: none.jar, entry-point: none.None}
        contract:
          compare: fault-free
          inputs: {a: {key: k, fields: {d: double}}}
          outputs: {b: {query: '%s'}}
        """;
    Spec spec = SpecFile.parse(yaml.formatted(query), folder, List.of());
    assertThat(new UsedFields(spec, "a").showsAZerosSign("d")).isEqualTo(shows);
  }

  /** For a table with a date, the stored query begins with a list of all its columns. */
  @ParameterizedTest
  @CsvSource({"k, ''", "note, note", "due, due", "item.n, item.n", "item, item.n item.m"})
  void aScriptUsesTheColumnsThatItSelectsAndNotAllThatItDeclares(String selected, String used)
      throws IOException {
    String select = "SELECT CAST(%s AS STRING) AS x FROM a".formatted(selected);
    Files.writeString(
        folder.resolve("job.sql"),
        """
        CREATE TABLE a (k STRING, note STRING, due DATE, item ROW<n INT, m INT>)
          WITH ('connector'='kafka', 'format'='json', 'topic'='a');
        CREATE TABLE b (x STRING) WITH ('connector'='kafka', 'format'='json', 'topic'='b');
        INSERT INTO b %s;
        """
            .formatted(select));

    for (String output : List.of("{}", "{query: '%s'}".formatted(select))) {
      Spec spec =
          SpecFile.parse(
              "{pipeline: {sql: job.sql}, contract: {inputs: {a: {key: k}}, outputs: {b: %s}}}"
                  .formatted(output),
              folder,
              List.of());
      UsedFields fields = new UsedFields(spec, "a");

      assertThat(
              String.join(
                  " ",
                  Stream.of("note", "due", "item.n", "item.m").filter(fields::mayBeUsed).toList()))
          .as(output)
          .isEqualTo(used);
    }
  }
}
