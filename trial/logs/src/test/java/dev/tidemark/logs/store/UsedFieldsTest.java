package dev.tidemark.logs.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.workload.format.MinusZero;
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
          KEPT    | compare: fault-free, outputs: {b: {query: SELECT d FROM a}}
          AS_ZERO | stages: {s: {key: k, window: {tumbling: 1m, late: dropped}, fields: {n: sum(d)}}}, outputs: {b: {}}
          REFUSED | stages: {s: {key: d, window: {tumbling: 1m, late: dropped}, fields: {n: count()}}}, outputs: {b: {}}
          """)
  void aQuerySeesAZerosSignAndAFormulaDoesNot(MinusZero fate, String rules) {
    String yaml =
        """
        pipeline: {name: any, engine: flink, jars: none.jar, entry-point: none.None}
        contract: {inputs: {a: {key: k, time: ts, watermarks: 5s, fields: {d: double}}}, %s}
        """;
    Spec spec = SpecFile.parse(yaml.formatted(rules), folder, List.of());
    assertThat(new UsedFields(spec, "a").minusZeroIn("d")).isEqualTo(fate);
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
