package dev.tidemark.spec.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The options of a table that {@code contract.ddl} settles. That is all but those listed here. */
final class AgreedOptions {
  static final String URL = "url";

  private static final Pattern ADDRESSES_AND_SECRETS =
      Pattern.compile(
          "(?i)(.*[._-])?(ur[li]s?|hosts?|hostname|port|endpoint|region|quorum|\\w*nodes|servers|driver|user|user-?name)"
              + "|.*(passw|secret|token|credential|auth|ssl|sasl|(access|api|private|account).?(key|id)).*");

  /** How the job reads and writes, which is its own business, and which trials put to the test. */
  private static final Pattern TUNING =
      Pattern.compile(
          "(scan|source|sink|lookup|connect|connection|compaction)\\..*|(.*\\.)?properties\\..*"
              + "|.*\\.(ignore-parse-errors|fail-on-missing-field)|auto-compaction|server-id|slot\\.name");

  private static final List<String> WITHOUT_DATA = List.of("datagen", "print", "blackhole");
  private static final Pattern DEFAULTS =
      Pattern.compile(
          "(?i)fields-include=ALL|scan\\.startup\\.mode=initial|.*\\.(timestamp-format\\.standard=SQL|schema-include=false|field-delimiter=,)");
  private static final Pattern DATABASE =
      Pattern.compile("(jdbc:\\w+://)[^/]*(/[\\w$-]+)([?;].*)?");

  private AgreedOptions() {}

  /** As they are written. Of a JDBC address, the dialect and the database are left. */
  static Map<String, String> of(Table table) {
    Map<String, String> kept = new LinkedHashMap<>();
    table.options.forEach(
        (key, value) -> {
          if (key.equals(URL) && DATABASE.matcher(value).matches()) {
            kept.put(key, DATABASE.matcher(value).replaceFirst("$1host$2"));
          } else if (isAgreed(key, table.connector())) {
            kept.put(key, value);
          }
        });
    return kept;
  }

  /** With one spelling for each, and without those that say the default. */
  static Map<String, String> comparable(Table table) {
    Map<String, String> options = new TreeMap<>();
    of(table).forEach((key, value) -> options.put(key.replaceFirst("^value\\.", ""), value));
    options.entrySet().removeIf(each -> DEFAULTS.matcher(each.toString()).matches());
    return options;
  }

  private static boolean isAgreed(String key, String connector) {
    if (WITHOUT_DATA.contains(connector)) {
      return key.equals("connector");
    }
    // A stand-in reads from the start, wherever the source that it replaces would.
    boolean untried = key.startsWith("scan.startup.") && !Connector.isKafka(connector);
    return untried
        || !(TUNING.matcher(key).matches() || ADDRESSES_AND_SECRETS.matcher(key).matches());
  }
}
