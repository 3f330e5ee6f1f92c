package dev.tidemark.flink.sketch;

import dev.tidemark.sim.spi.JobSketch.Changelog;
import dev.tidemark.sim.spi.JobSketch.Changelog.Form;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.jspecify.annotations.Nullable;

/** Reads from a connector whether its records are the changes of a table, and that table's key. */
final class Changelogs {
  /** The first is Flink CDC's, under either of its packages. The others are formats of tables. */
  private static final String DEBEZIUM_READERS =
      "(JsonDebezium|DebeziumJson|DebeziumAvro)DeserializationSchema";

  private Changelogs() {}

  static @Nullable Changelog readBy(Contents source, TypeInformation<?> elements) {
    if (isSet(source, ".*\\.outputCollector\\.upsertMode")) {
      return UpsertKafka.source(source, elements);
    }
    return source
        .all(Object.class, ".*")
        .filter(part -> part.getClass().getSimpleName().matches(DEBEZIUM_READERS))
        .findFirst()
        .map(reader -> isSet(new Contents(reader), "\\.(includeSchema|schemaInclude)"))
        .map(wrapped -> wrapped ? Form.DEBEZIUM_WITH_SCHEMA : Form.DEBEZIUM)
        .map(form -> new Changelog(form, List.of(), null, true))
        .orElse(null);
  }

  static @Nullable Changelog writtenBy(Contents sink, @Nullable TypeInformation<?> elements) {
    Optional<Contents> kafka =
        sink.first(Object.class, ".*\\.recordSerializer")
            .map(Contents::new)
            .filter(serializer -> isSet(serializer, "\\.upsertMode"));
    if (kafka.isPresent() && elements != null) {
      return UpsertKafka.sink(kafka.get(), elements);
    }
    List<String> primaryKey =
        sink.all(Object.class, ".*")
            .filter(part -> part.getClass().getSimpleName().equals("JdbcDmlOptions"))
            .limit(1)
            .flatMap(options -> new Contents(options).all(String.class, "\\.keyFields"))
            .toList();
    return primaryKey.isEmpty() ? null : new Changelog(Form.UPSERT, primaryKey, null, true);
  }

  private static boolean isSet(Contents contents, String path) {
    return contents.first(Boolean.class, path).orElse(false);
  }
}
