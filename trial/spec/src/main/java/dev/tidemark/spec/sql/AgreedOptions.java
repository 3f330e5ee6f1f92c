package dev.tidemark.spec.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The options of a table that {@code contract.ddl} settles. That is all but those listed here. */
final class AgreedOptions {
  private static final Pattern ADDRESSES_AND_SECRETS =
      Pattern.compile(
          "(?i)(.*[._-])?(ur[li]s?|hosts?|hostname|port|endpoint|region|quorum|\\w*nodes|servers|driver|user|user-?name)"
              + "|.*(passw|secret|token|credential|auth|ssl|sasl|(access|api|private|account).?(key|id)).*");

  /** Kafka's connector runs as it is, so trials put these to the test. */
  private static final Pattern TRIED_ON_KAFKA =
      Pattern.compile(
          "(scan|sink)\\..*|(.*\\.)?properties\\..*|.*\\.(ignore-parse-errors|fail-on-missing-field)");

  /** These say how fast rows move, and never which. A stand-in ignores all but a few options. */
  private static final Pattern TUNING =
      Pattern.compile(
          "scan\\.watermark\\..*|lookup\\.(async|((partial|full)-)?cache(\\..*)?)"
              + "|sink\\.(buffer-flush|bulk-flush|flush-buffer|rolling-policy|shuffle-by-partition|batch|requests)\\..*"
              + "|(scan|source|sink|lookup|connect|connection)\\.(.*[.-])?"
              + "(parallelism|max-retries|retry.interval|(fetch|chunk|batch|buffer|pool).size)"
              + "|(.*\\.)?(connect|connection|socket|request)[.-](.*-)?timeout(.ms)?"
              + "|auto-compaction|compaction\\.file-size|server-id|slot\\.name|heartbeat\\.interval(\\.ms)?"
              + "|scan\\.(auto-commit|partition\\.num)|source\\.report-statistics|sink\\.label-prefix");

  /** Without it, a folder is read only once. Its length is tuning. */
  private static final String WATCHES_FOLDER = "source.monitor-interval";

  private static final List<String> WITHOUT_DATA = List.of("datagen", "print", "blackhole");
  private static final Pattern DEFAULTS =
      Pattern.compile(
          "(?i)fields-include=ALL|scan\\.startup\\.mode=initial|.*\\.(timestamp-format\\.standard=SQL|schema-include=false|field-delimiter=,)");

  private AgreedOptions() {}

  /** As they are written. Of a JDBC address, what chooses the data is left. */
  static Map<String, String> of(Table table) {
    Map<String, String> kept = new LinkedHashMap<>();
    table.options.forEach(
        (key, value) -> {
          if (isAddress(key) && value.startsWith("jdbc:")) {
            kept.put(key, JdbcAddress.agreedPart(value, ADDRESSES_AND_SECRETS.asMatchPredicate()));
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
    options.replace(WATCHES_FOLDER, "an interval");
    return options;
  }

  static boolean isAddress(String key) {
    return key.endsWith("url");
  }

  private static boolean isAgreed(String key, String connector) {
    if (WITHOUT_DATA.contains(connector)) {
      return key.equals("connector");
    }
    boolean kafka = Connector.isKafka(connector);
    if (!kafka && key.startsWith("scan.startup.")) {
      return true; // A position may be called a token.
    }
    return !(kafka ? TRIED_ON_KAFKA : TUNING).matcher(key).matches()
        && !ADDRESSES_AND_SECRETS.matcher(key).matches();
  }
}
