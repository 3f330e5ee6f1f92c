package dev.tidemark.query;

import static dev.tidemark.query.CopyTrial.read;
import static dev.tidemark.query.CopyTrial.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query sees what Avro's arrays, maps, bytes and wide unions hold. */
class CopiedAvroContentsTest {
  private static final String ALL = "SELECT * FROM t";
  private static final String V1 = "format: avro, schema: v1.avsc";
  private static final String JSON = "format: json";
  private static final String AS_JSON = "SELECT card, UNIX_MILLIS(ts) AS ts, a, b, c FROM t";
  private static final String LONGS = "{'type': 'array', 'items': 'long'}";

  private final CopyTrial trial;

  CopiedAvroContentsTest(@TempDir Path folder) {
    trial = new CopyTrial(folder);
  }

  private static String field(String name, String type) {
    return "{'name': '%s', 'type': %s}".formatted(name, type.replace("NAME", "Of_" + name));
  }

  private Schema three(String type) throws Exception {
    String nullable = "['null', " + (type.startsWith("[") ? type.substring(1) : type + "]");
    return trial.avro(
        "v1.avsc", String.join(", ", field("a", type), field("b", type), field("c", nullable)));
  }

  private void assertOnlyTheCopyIsRight(String type, List<Consumer<GenericRecord>> mistakes)
      throws Exception {
    Schema schema = three(type);
    assertThat(differences(schema, record -> {})).as(type).containsOnly("");
    for (Consumer<GenericRecord> mistake : mistakes) {
      assertThat(differences(schema, mistake))
          .as("%s, mistake %d", type, mistakes.indexOf(mistake))
          .doesNotContain("");
    }
  }

  /** In Avro, and in the JSON that Avro writes. */
  private List<String> differences(Schema schema, Consumer<GenericRecord> change) throws Exception {
    return List.of(
        trial.difference(V1, ALL, V1, (version, bytes) -> write(changed(schema, bytes, change))),
        trial.difference(
            V1,
            AS_JSON,
            JSON,
            (version, bytes) -> changed(schema, bytes, change).toString().getBytes(UTF_8)));
  }

  private static GenericRecord changed(Schema schema, byte[] bytes, Consumer<GenericRecord> change)
      throws Exception {
    GenericRecord record = read(schema, schema, bytes);
    change.accept(record);
    return record;
  }

  private static void swap(GenericRecord record) {
    Object first = record.get("a");
    record.put("a", record.get("b"));
    record.put("b", first);
  }

  private static Consumer<GenericRecord> fill(Object value) {
    return record -> record.put("c", Objects.requireNonNullElse(record.get("c"), value));
  }

  @Test
  void aSwapAnEmptiedFieldAndAFilledNullAreEachWrong() throws Exception {
    Map<String, Object> empties =
        Map.of(
            LONGS,
            List.of(),
            "{'type': 'map', 'values': 'string'}",
            Map.of(),
            "'bytes'",
            ByteBuffer.allocate(0),
            "['long', 'string']",
            "");
    for (var type : empties.entrySet()) {
      assertOnlyTheCopyIsRight(
          type.getKey(),
          List.of(
              CopiedAvroContentsTest::swap,
              record -> record.put("a", type.getValue()),
              fill(type.getValue())));
    }
  }

  @Test
  void theOrderOfItemsAndTheNullsAmongThemCount() throws Exception {
    assertOnlyTheCopyIsRight(
        "{'type': 'array', 'items': ['null', 'float']}",
        List.of(
            record ->
                record.put(
                    "a", ((List<?>) record.get("a")).stream().filter(Objects::nonNull).toList()),
            record -> record.put("a", reversed((List<?>) record.get("a")))));
    assertOnlyTheCopyIsRight(
        "{'type': 'map', 'values': ['null', 'boolean']}",
        List.of(record -> ((Map<?, ?>) record.get("a")).values().removeIf(Objects::isNull)));
  }

  private static List<Object> reversed(List<?> items) {
    List<Object> copy = new ArrayList<>(items);
    Collections.reverse(copy);
    return copy;
  }

  @Test
  void itemsOfEveryTypeAreCopied() throws Exception {
    for (String item :
        List.of(
            "{'type': 'long', 'logicalType': 'timestamp-micros'}",
            "{'type': 'fixed', 'name': 'NAME', 'size': 3}",
            "{'type': 'record', 'name': 'NAME', 'fields': [{'name': 'a_b', 'type': 'double'},"
                + " {'name': 'next', 'type': ['null', 'NAME']}, {'name': 'more', 'type': "
                + LONGS
                + "}]}")) {
      assertOnlyTheCopyIsRight("{'type': 'array', 'items': " + item + "}", List.of());
    }
  }

  @Test
  void jsonMayHoldTheTimesInAListAsSecondsOrAsText() throws Exception {
    Schema schema =
        three("{'type': 'array', 'items': {'type': 'long', 'logicalType': 'timestamp-millis'}}");
    List<LongFunction<Object>> spellings =
        List.of(
            millis -> BigDecimal.valueOf(millis, 3).setScale(9),
            millis -> Instant.ofEpochMilli(millis).toString());

    for (LongFunction<Object> spelling : spellings) {
      CopyTrial.Job job =
          (version, bytes) -> {
            List<?> times = (List<?>) read(schema, schema, bytes).get("a");
            return new ObjectMapper()
                .writeValueAsBytes(
                    Map.of("a", times.stream().map(each -> spelling.apply((Long) each)).toList()));
          };
      assertThat(trial.difference(V1, "SELECT a FROM t", JSON, job)).isEmpty();
    }
  }

  @Test
  void anOlderAndANewerConsumerAreBothRight() throws Exception {
    String item = "{'type': 'array', 'items': {'type': 'record', 'name': 'Item', 'fields': [%s]}}";
    List<Schema> versions =
        List.of(
            trial.avro(
                "v1.avsc",
                field(
                    "items",
                    item.formatted(
                        "{'name': 'n', 'type': 'long'}, {'name': 'old', 'type': 'int', 'default': 4}"))),
            trial.avro(
                "v2.avsc",
                field(
                        "items",
                        item.formatted(
                            "{'name': 'unit', 'type': 'string', 'default': 'kg'}, {'name': 'n', 'type': 'long'}"))
                    + ", {'name': 'added', 'type': %s, 'default': [7]}".formatted(LONGS)));
    String input = "format: avro, versions: {v1: v1.avsc, v2: v2.avsc}";
    for (int reader = 0; reader < 2; reader++) {
      Schema own = versions.get(reader);
      String output = "format: avro, schema: v%d.avsc".formatted(reader + 1);

      assertThat(
              trial.difference(
                  input,
                  ALL,
                  output,
                  (version, bytes) -> write(read(versions.get(version), own, bytes))))
          .isEmpty();
    }
    assertThat(
            trial.difference(
                input,
                ALL,
                "format: avro, schema: v2.avsc",
                (version, bytes) -> {
                  GenericRecord record = read(versions.get(version), versions.get(1), bytes);
                  record.put("added", version == 0 ? List.of() : record.get("added"));
                  return write(record);
                }))
        .contains("added=[7]");
  }

  @Test
  void aListThatTheQueryDoesNotNameMayChange() throws Exception {
    Schema schema = three(LONGS);
    CopyTrial.Job swaps =
        (version, bytes) -> write(changed(schema, bytes, CopiedAvroContentsTest::swap));

    assertThat(trial.difference(V1, "SELECT card, ts, c FROM t", V1, swaps)).isEmpty();
    assertThat(trial.difference(V1, "SELECT card, ts, b AS a, a AS b FROM t", V1, swaps)).isEmpty();
    assertThat(trial.difference(V1, ALL, V1 + ", fields: {a: ignored, b: ignored}", swaps))
        .isEmpty();
    assertThat(trial.difference(V1, "SELECT card, ts, a FROM t", V1, swaps)).isNotEmpty();
  }

  @Test
  void anOutputMayLackAListOrAFieldOfItsItems() throws Exception {
    String item =
        "{'type': 'array', 'items': {'type': 'record', 'name': 'Item', 'fields': [{'name': 'n', 'type': 'long'}, %s]}}";
    Schema schema =
        trial.avro(
            "v1.avsc",
            field("a", item.formatted(field("secret", "'string'"))) + ", " + field("b", LONGS));
    Schema output =
        trial.avro(
            "out.avsc",
            field("a", item.formatted("{'name': 'own', 'type': 'float', 'default': 0.1}")));
    String wire = "format: avro, schema: out.avsc";
    CopyTrial.Job enriches =
        (version, bytes) -> {
          GenericRecord record = read(schema, output, bytes);
          ((List<?>) record.get("a")).forEach(each -> ((GenericData.Record) each).put("own", 1f));
          return write(record);
        };

    assertThat(
            trial.difference(V1, ALL, wire, (version, bytes) -> write(read(schema, output, bytes))))
        .isEmpty();
    assertThat(trial.difference(V1, ALL, wire, enriches)).isNotEmpty();
    assertThat(trial.difference(V1, ALL, wire + ", fields: {a.own: ignored}", enriches)).isEmpty();
  }

  @Test
  void aQueryCannotLookInside() throws Exception {
    three(LONGS);

    for (String item : List.of("a[1]", "CARDINALITY(a)", "CAST(a AS VARCHAR)")) {
      assertThatThrownBy(
              () ->
                  trial.difference(
                      V1, "SELECT " + item + " AS x FROM t", JSON, (version, bytes) -> bytes))
          .hasMessageContaining("cannot look inside");
    }
  }

  @Test
  void aListGoesThroughEveryKindOfQuery() throws Exception {
    Schema schema = three(LONGS);
    CopyTrial.Job fills =
        (version, bytes) ->
            write(changed(schema, bytes, record -> fill(record.get("a")).accept(record)));
    String filled = "(SELECT card, ts, a, b, COALESCE(c, a) AS c FROM t)";

    for (String query :
        List.of(
            filled,
            "SELECT card, ts, a, b, CASE WHEN c IS NULL THEN a ELSE c END AS c FROM t",
            "SELECT * FROM t WHERE c IS NOT NULL UNION ALL SELECT card, ts, a, b, a FROM t WHERE c IS NULL",
            "SELECT x.* FROM %s x LEFT JOIN (SELECT DISTINCT * FROM t) y ON x.card = y.card AND x.ts = y.ts"
                .formatted(filled),
            "SELECT card, ts, a, b, c FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY card ORDER BY ts) AS n FROM %s) WHERE n > 0"
                .formatted(filled),
            "SELECT card, ts, a, b, COALESCE(c, a) AS c FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE))")) {
      assertThat(trial.difference(V1, query, V1, fills)).as(query).isEmpty();
      assertThat(trial.difference(V1, query, V1, (version, bytes) -> bytes)).as(query).isNotEmpty();
    }
  }
}
