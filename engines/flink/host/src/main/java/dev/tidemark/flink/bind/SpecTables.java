package dev.tidemark.flink.bind;

import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The statements of {@code pipeline.tables} by their outputs, for the system that each is for. */
public final class SpecTables {
  private static final Pattern ICEBERG = Pattern.compile("(?i)\\)\\s*USING\\s+iceberg\\b");

  private SpecTables() {}

  public static Map<String, String> inDatabase(Spec spec) {
    Map<String, String> tables = where(spec, false);
    tables.keySet().removeAll(onlyRead(spec).keySet());
    return tables;
  }

  /** The tables of a database that stand for no output, and whose rows the spec gives. */
  public static Map<String, String> onlyRead(Spec spec) {
    Map<String, String> tables = where(spec, false);
    tables.keySet().removeAll(spec.contract().outputs().keySet());
    tables.values().removeIf(sql -> !PipelineSpec.fillsItsTable(sql));
    return tables;
  }

  public static Map<String, String> inIceberg(Spec spec) {
    return where(spec, true);
  }

  private static Map<String, String> where(Spec spec, boolean iceberg) {
    Map<String, String> tables =
        new LinkedHashMap<>(Objects.requireNonNullElse(spec.pipeline().tables(), Map.of()));
    tables.values().removeIf(sql -> ICEBERG.matcher(sql).find() != iceberg);
    return tables;
  }
}
