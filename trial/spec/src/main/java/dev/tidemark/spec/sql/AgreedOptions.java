package dev.tidemark.spec.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The options of a table that {@code contract.ddl} settles. That is all but those listed here. */
final class AgreedOptions {
  private static final Pattern ADDRESSES_AND_SECRETS =
      Pattern.compile(
          "(?i)(.*[._-])?(ur[li]s?|hosts?|hostname|port|endpoint|region|quorum|\\w*nodes|servers|driver|user|user-?name)"
              + "|.*(passw|secret|token|credential|auth(?!or(?!i[sz]))|ssl|sasl|(access|api|private|account).?(key|id)).*");

  /** Kafka's connector runs as it is, so trials put these to the test. */
  private static final Pattern TRIED_ON_KAFKA =
      Pattern.compile(
          "scan\\.(startup\\.mode|topic-partition-discovery\\.interval)|.*\\.(ignore-parse-errors|fail-on-missing-field)"
              + "|sink\\.(delivery-guarantee|semantic|transactional-id-prefix|transaction-naming-strategy)"
              + "|properties\\.(group\\.id|isolation\\.level|auto\\.offset\\.reset|commit\\.offsets\\.on\\.checkpoint"
              + "|enable\\.(auto\\.commit|idempotence)|acks|retries|max\\.in\\.flight\\..*)");

  private static final Pattern TUNING_OF_CLIENTS =
      Pattern.compile(
          "(.*\\.)?properties\\.(.*[.-](ms|millis|bytes|size)|(client|compression|security|metrics?)\\..*"
              + "|buffer\\.memory|max\\.poll\\.records|check\\.crcs|register\\..*metrics|allow\\.auto\\.create\\.topics)");

  /** Its path may choose the data. That of a registry or of a login does not. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?!.*(confluent|registry|token|auth|secret|credential)).*(ur[li]s?|endpoint)");

  /** A generated input has its own offsets and calendar, so no trial judges these. */
  private static final Pattern FIXED_START =
      Pattern.compile("(?i)scan\\.startup\\.mode=(timestamp|specific-offsets)");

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
          "(?i)fields-include=ALL|scan\\.startup\\.mode=initial|sink\\.partitioner=default|scan\\.bounded\\.mode=unbounded|.*\\.(timestamp-format\\.standard=SQL|schema-include=false|field-delimiter=,)");

  private AgreedOptions() {}

  /** As they are written. Of an address, what chooses the data is left. */
  static Map<String, String> of(Table table) {
    Map<String, String> kept = new LinkedHashMap<>();
    table.options.forEach(
        (key, value) -> {
          if (isAddress(key) && value.startsWith("jdbc:")) {
            kept.put(key, JdbcAddress.agreedPart(value, ADDRESSES_AND_SECRETS.asMatchPredicate()));
          } else if (isAddress(key) && value.contains("/")) {
            kept.put(key, withoutHosts(value));
          } else if (isAgreed(key, table.connector())
              || FIXED_START.matcher(key + "=" + value).matches()) {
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
    options.replaceAll(
        (key, value) -> key.endsWith(StatedSchema.OPTION) ? StatedSchema.spelled(value) : value);
    return options;
  }

  private static String withoutHosts(String addresses) {
    return Stream.of(addresses.split("[,;]\\s*(?=\\w+://)", -1))
        .map(each -> each.replaceFirst("^https:", "http:"))
        .map(each -> JdbcAddress.agreedPart(each, ADDRESSES_AND_SECRETS.asMatchPredicate()))
        .map(each -> each.replaceFirst("/+(?=\\?|$)", ""))
        .distinct()
        .collect(Collectors.joining(","));
  }

  static boolean isAddress(String key) {
    return ADDRESS.matcher(key).matches();
  }

  private static boolean isAgreed(String key, String connector) {
    if (WITHOUT_DATA.contains(connector)) {
      return key.equals("connector");
    }
    boolean kafka = Connector.isKafka(connector);
    if (!kafka && key.startsWith("scan.startup.")) {
      return true; // A position may be called a token.
    }
    if (kafka
        && (TRIED_ON_KAFKA.matcher(key).matches() || TUNING_OF_CLIENTS.matcher(key).matches())) {
      return false;
    }
    return !TUNING.matcher(key).matches() && !ADDRESSES_AND_SECRETS.matcher(key).matches();
  }
}
