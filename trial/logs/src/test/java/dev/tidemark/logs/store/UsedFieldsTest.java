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
