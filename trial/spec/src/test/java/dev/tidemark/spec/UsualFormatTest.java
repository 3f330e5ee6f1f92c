package dev.tidemark.spec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.fields.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsualFormatTest {
  private static final String SPEC =
      """
      pipeline: {name: any, engine: flink, jars: none.jar, entry-point: none.None}
      contract:
        %s
        inputs: {payments: {format: avro, schema: pay.avsc, key: card}}
        outputs: {out: {%s}}
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "'model: {class: none.Model, stage: any}', '', JSON",
    "'model: {class: none.Model, stage: any}', 'schema: pay.avsc', AVRO",
    "'', 'query: SELECT card FROM payments', JSON",
    "'compare: fault-free', '', AVRO"
  })
  void besidePlainAvroAPredictedOutputWithNoSchemaIsJson(
      String basis, String output, Wire.Format format) throws IOException {
    Files.writeString(
        folder.resolve("pay.avsc"),
        "{'type': 'record', 'name': 'Pay', 'fields': [{'name': 'card', 'type': 'string'}]}"
            .replace('\'', '"'));

    Spec spec = SpecFile.parse(SPEC.formatted(basis, output), folder, List.of());

    assertThat(Objects.requireNonNull(spec.contract().outputs().get("out")).wire().format())
        .isEqualTo(format);
  }
}
