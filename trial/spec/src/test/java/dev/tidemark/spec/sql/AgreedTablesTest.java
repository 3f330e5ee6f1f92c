package dev.tidemark.spec.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Scope.Gap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes one thing at a time in a script's tables, after they were copied to contract.ddl. */
@SuppressWarnings("NullAway.Init")
class AgreedTablesTest {
  /** Each value that may change freely has {@code free} in it. */
  private static final String SCRIPT =
      """
      CREATE TABLE buys (card STRING, shop INT, cents BIGINT, note VARCHAR(40), paid ROW<fee DECIMAL(28, 6)>, ms BIGINT, now AS PROCTIME(),
        ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '60' SECOND
      ) WITH ('connector' = 'kafka', 'topic' = '${STAGE}.buys', 'format' = 'json', 'properties.bootstrap.servers' = 'free:9092');
      CREATE TABLE sells (card STRING, cents BIGINT, sent TIMESTAMP_LTZ(3) METADATA FROM 'timestamp')
      WITH ('connector' = 'kafka', 'topic' = 'md.sells', 'format' = 'avro', 'properties.group.id' = 'free');
      CREATE TABLE cards (card STRING, tier INT, PRIMARY KEY (card) NOT ENFORCED)
      WITH ('connector' = 'mysql-cdc', 'hostname' = 'free', 'password' = 'free', 'database-name' = 'bank', 'table-name' = 'card');
      CREATE TABLE shops (id INT, city STRING, rate DECIMAL(10, 4))
      WITH ('connector' = 'jdbc', 'url' = 'jdbc:mysql://db/retail', 'table-name' = 'shops', 'username' = 'free');
      CREATE TABLE totals (card STRING, total DECIMAL(18, 2), tiers ARRAY<BIGINT>, PRIMARY KEY (card) NOT ENFORCED)
      WITH ('connector' = 'upsert-kafka', 'topic' = 'risk.totals', 'key.format' = 'json', 'value.format' = 'json',
        'value.json.encode.decimal-as-plain-number' = 'true', 'sink.transactional-id-prefix' = 'free');
      CREATE TABLE archive (card STRING, amount BIGINT) PARTITIONED BY (card)
      WITH ('connector' = 'filesystem', 'path' = 's3://lake/archive', 'format' = 'csv', 'csv.quote-character' = '~');
      EXECUTE STATEMENT SET BEGIN
      INSERT INTO totals SELECT b.card, SUM(cents * rate), ARRAY[MAX(tier)] FROM buys b JOIN cards c ON b.card = c.card
        JOIN shops FOR SYSTEM_TIME AS OF b.now AS s ON b.shop = s.id GROUP BY b.card;
      INSERT INTO archive SELECT card, cents FROM sells;
      END;
      """;

  private static final String COPY =
      AgreedTables.copiedFrom(new Script("job.sql", SCRIPT), Map.of(), Map.of());
  private static final Map<String, List<String>> WORSE_TYPES =
      Map.of(
          "STRING", List.of("VARCHAR(9)", "BIGINT"),
          "INT", List.of("SMALLINT", "FLOAT", "STRING", "INT NOT NULL"),
          "BIGINT", List.of("INT", "DOUBLE", "DECIMAL(9, 0)", "BIGINT NOT NULL"),
          "TIMESTAMP_LTZ", List.of("TIMESTAMP"));

  private static final String ON_KAFKA = "'connector' = 'kafka', 'topic' = 't', 'format' = 'json'";

  @TempDir Path folder;

  @Test
  void ofAllValuesTypesAndSizesOnlyTheFreeOnesMayChange() throws IOException {
    List<Token> tokens = Token.in(SCRIPT.substring(0, SCRIPT.indexOf("EXECUTE")));
    SplittableRandom random = new SplittableRandom(1);
    int tried = 0;
    for (int round = 0; round < 4; round++) {
      for (int at = 0; at < tokens.size() - 1; at++) {
        Token token = tokens.get(at);
        List<String> others = tokens.get(at + 1).is("=") ? List.of() : othersThan(token);
        if (!others.isEmpty()) {
          String changed =
              SCRIPT.substring(0, token.start())
                  + others.get(random.nextInt(others.size()))
                  + SCRIPT.substring(token.end());
          assertThat(mayPass(changed)).as(changed).isEqualTo(token.text().contains("free"));
          tried++;
        }
      }
    }
    assertThat(tried).isGreaterThan(200);
  }

  private static List<String> othersThan(Token token) {
    if (token.kind() == Token.Kind.STRING) {
      return List.of("'" + token.text() + "2'");
    }
    return token.text().matches("\\d+")
        ? List.of(String.valueOf(Integer.parseInt(token.text()) - 1))
        : WORSE_TYPES.getOrDefault(token.text(), List.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | shop INT | shop BIGINT
          true  | shop INT | `shop` integer COMMENT 'where'
          true  | note VARCHAR(40), | ""
          true  | note VARCHAR(40), | note STRING, twice AS cents * 2, part INT METADATA FROM 'partition',
          true  | DECIMAL(28, 6) | NUMERIC(30, 8)
          true  | '60' SECOND | '1' minute
          true  | TO_TIMESTAMP_LTZ(ms, 3) | to_timestamp_ltz( `ms`,3 )
          true  | 'format' = 'json' | 'value.format' = 'json', 'value.fields-include' = 'ALL'
          true  | //db/retail | //replica:3306/retail?password=x
          true  | totals (card STRING | totals (card STRING NOT NULL
          true  | FROM sells | FROM sells /*+ OPTIONS('scan.startup.mode' = 'earliest-offset') */
          false | INTO archive | INTO archive /*+ OPTIONS('path' = 's3://lake/staging') */
          false | 'kafka', 'topic' = 'md.sells', 'format' = 'avro' | 'datagen'
          false | EXECUTE | CREATE TEMPORARY TABLE archive (card STRING, amount BIGINT) WITH ('connector' = 'print'); EXECUTE
          false | 'key.format' = 'json' | 'key.format' = 'raw'
          false | 'mysql-cdc' | 'mysql-cdc', 'scan.startup.mode' = 'latest-offset'
          false | 'csv', | 'csv', 'csv.null-literal' = 'n/a',
          false | PARTITIONED BY (card) | ""
          false | card STRING, amount BIGINT | amount BIGINT, card STRING
          false | note VARCHAR(40) | note AS 'none'
          false | note VARCHAR(40) | remark VARCHAR(40)
          false | tiers ARRAY<BIGINT>, | ""
          false | tiers ARRAY<BIGINT>, | tiers ARRAY<BIGINT>, t TIMESTAMP_LTZ(3) METADATA FROM 'timestamp',
          false | tier INT, PRIMARY KEY (card) | tier INT, PRIMARY KEY (card, tier)
          false | , WATERMARK FOR ts AS ts - INTERVAL '60' SECOND | ""
          """)
  void onlyAHarmlessChangeMayPass(boolean harmless, String before, String after)
      throws IOException {
    assertThat(SCRIPT).contains(before);
    assertThat(mayPass(SCRIPT.replace(before, after))).isEqualTo(harmless);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | filesystem | source.monitor-interval
          false | filesystem | source.path.regex-pattern
          false | filesystem | json.ignore-parse-errors
          false | filesystem | sink.partition-commit.policy.kind
          false | jdbc | scan.partition.upper-bound
          false | jdbc | scan.query
          false | kinesis | scan.stream.initpos
          false | kinesis | source.init.position
          false | pulsar | source.stop.at-message-id
          false | mysql-cdc | scan.incremental.snapshot.backfill.skip
          false | mongodb-cdc | scan.startup.resume-token
          false | starrocks | sink.properties.where
          false | doris | sink.enable-delete
          false | elasticsearch-7 | sink.delivery-guarantee
          false | kafka | sink.partitioner
          false | kafka | scan.startup.timestamp-millis
          false | kafka | scan.startup.specific-offsets
          false | kafka | scan.bounded.timestamp-millis
          false | kafka | properties.partitioner.ignore.keys
          false | kafka | avro-confluent.properties.use.latest.version
          false | upsert-kafka | sink.of-a-later-release
          true  | kafka | properties.isolation.level
          true  | kafka | properties.security.protocol
          true  | kafka | scan.topic-partition-discovery.interval
          true  | filesystem | sink.rolling-policy.file-size
          true  | filesystem | scan.watermark.idle-timeout
          true  | jdbc | scan.fetch-size
          true  | jdbc | sink.buffer-flush.max-rows
          true  | jdbc | lookup.partial-cache.max-rows
          true  | jdbc | connection.max-retry-timeout
          true  | mysql-cdc | scan.incremental.snapshot.chunk.size
          true  | elasticsearch-7 | sink.bulk-flush.interval
          true  | kafka | properties.linger.ms
          true  | kafka | json.ignore-parse-errors
          """)
  void anOptionThatNoTrialTriesMustBeKnownAsHarmless(
      boolean harmless, String connector, String option) {
    String options = "'connector' = '" + connector + "'";
    assertThat(agrees(source("INT", options + ", '" + option + "' = '1'"), source("INT", options)))
        .isEqualTo(harmless);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://free:1/risk?user=free&currentSchema=prod&reWriteBatchedInserts=free",
        "postgresql://free,free/risk?options=-c%20search_path=prod&sslmode=free",
        "postgresql:prod",
        "mysql:loadbalance://free:free@free/prod?connectTimeout=free",
        "mysql://free/risk?serverTimezone=prod",
        "sqlserver://free:1433;databaseName=prod;password={a;free};encrypt=free",
        "db2://free:5/risk:password=free;currentSchema=prod;",
        "oracle:thin:free/free@free:1521:prod",
        "oracle:thin:@//free:1521/prod",
        "oracle:thin:@(DESCRIPTION=(ADDRESS=(HOST=free)(PORT=free))(CONNECT_DATA=(SERVICE_NAME=prod)))"
      })
  void ofAJdbcAddressOnlyTheFreePartsMayChange(String address) {
    String right = source("INT", "'connector' = 'jdbc', 'url' = 'jdbc:" + address + "'");
    String copy = AgreedTables.copiedFrom(new Script("job.sql", right), Map.of(), Map.of());
    assertThat(copy).doesNotContain("free");
    assertThat(agrees(right.replace("free", "other"), copy)).isTrue();
    assertThat(agrees(right.replace("prod", "staging"), copy)).isFalse();
    assertThat(agrees(right.replace("jdbc:" + address, "${URL}"), copy)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INT | BIGINT | json csv avro avro-confluent
          SMALLINT | INT | json csv avro avro-confluent
          ARRAY<INT> | ARRAY<BIGINT> | json csv avro avro-confluent
          FLOAT | DOUBLE | json csv avro-confluent
          INT | DOUBLE | json csv avro-confluent
          INT | DECIMAL(20, 0) | json csv
          INT | DECIMAL(10, 2) | none
          BIGINT | DOUBLE | none
          DOUBLE | FLOAT | none
          INT NOT NULL | INT | json csv avro-confluent parquet raw
          DECIMAL(10, 2) | DECIMAL(12, 2) | json csv avro avro-confluent
          DECIMAL(10, 2) | DECIMAL(12, 4) | json csv
          TIMESTAMP(0) | TIMESTAMP(3) | json csv avro avro-confluent
          TIMESTAMP(3) | TIMESTAMP(6) | json csv
          VARCHAR(5) | STRING | json csv avro avro-confluent parquet raw
          """)
  void aWiderTypeAgreesInTheFormatsThatReadItRightly(String type, String wider, String formats) {
    assertThat(List.of("json", "csv", "avro", "avro-confluent", "parquet", "raw"))
        .allSatisfy(
            format -> {
              for (String place :
                  List.of("'format'", "'format' = 'json', 'key.fields' = 'v', 'key.format'")) {
                String options = "'connector' = 'kafka', " + place + " = '" + format + "'";
                assertThat(agrees(source(wider, options), source(type, options)))
                    .isEqualTo((" " + formats + " ").contains(" " + format + " "));
              }
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | CREATE TABLE v2.t WRONG; INSERT INTO r SELECT v FROM v2.t
          true  | CREATE TABLE v2.t WRONG; INSERT INTO r SELECT v FROM t
          false | USE v2; CREATE TABLE t WRONG; INSERT INTO default_database.r SELECT v FROM t
          true  | USE v2; CREATE TABLE t WRONG; INSERT INTO default_database.r SELECT v FROM default_database.t AS t
          false | USE v2; CREATE TABLE t WRONG; CREATE VIEW w AS SELECT v FROM t; USE default_database; INSERT INTO r SELECT v FROM v2.w
          false | CREATE TABLE c.default_database.t WRONG; USE CATALOG c; INSERT INTO r SELECT v FROM default_database.t
          false | CREATE TEMPORARY TABLE IF NOT EXISTS t WRONG; INSERT INTO r SELECT v FROM t
          true  | CREATE TABLE IF NOT EXISTS t WRONG; INSERT INTO r SELECT v FROM t
          true  | CREATE TEMPORARY TABLE t WRONG; DROP TEMPORARY TABLE t; INSERT INTO r SELECT v FROM t
          false | CREATE TABLE u WRONG; CREATE VIEW w AS SELECT v FROM t; ALTER VIEW w AS SELECT v FROM u; INSERT INTO r SELECT v FROM w
          false | ALTER TABLE t SET ('topic' = 'u'); INSERT INTO r SELECT v FROM t; ALTER TABLE t SET ('topic' = 't')
          """)
  void theTableThatCountsIsTheOneThatFlinkFinds(boolean right, String statements) {
    String tables = source("INT", ON_KAFKA).replaceFirst("INSERT.*", "");
    String wrong = "(v SMALLINT) WITH (" + ON_KAFKA + ")";
    assertThat(agrees(tables + statements.replace("WRONG", wrong), tables)).isEqualTo(right);
  }

  @Test
  void twoUsedTablesOfOneNameAreRefused() {
    String script = source("INT", ON_KAFKA);
    String both = "CREATE TABLE v2.t (v INT); " + script + " UNION ALL SELECT v FROM v2.t";
    assertThatThrownBy(() -> agrees(both, script)).hasMessageContaining("Rename one");
  }

  @Test
  void eachStatementOfTheFileIsAppliedOrRefused() {
    String script = source("INT", ON_KAFKA);
    String wider = "CREATE TABLE t (v BIGINT) WITH (" + ON_KAFKA + ")";
    assertThat(agrees(script, script + "; ALTER TABLE t SET ('topic' = 'v2')")).isFalse();
    assertThat(agrees(script, script + "; DROP TABLE t; " + wider)).isFalse();
    assertThat(agrees(source("BIGINT", ON_KAFKA), script + "; DROP TABLE t; " + wider)).isTrue();
    for (String later : List.of("ALTER TABLE t MODIFY v BIGINT", wider, "RENAME TABLE t TO u")) {
      assertThatThrownBy(() -> agrees(script, script + ";\n" + later))
          .hasMessageContaining("tables.sql:2");
    }
  }

  private static String source(String type, String options) {
    return "CREATE TABLE t (v %s) WITH (%s); CREATE TABLE r (v STRING) WITH ('connector' = 'print'); INSERT INTO r SELECT v FROM t"
        .formatted(type, options);
  }

  private static boolean agrees(String script, String ddl) {
    Map<String, String> files = new HashMap<>();
    new Script("job.sql", script).addTo(files);
    files.put(AgreedTables.FILE, Base64.getEncoder().encodeToString(ddl.getBytes(UTF_8)));
    return AgreedTables.gapsAmong(files, Map.of(), Map.of()).isEmpty();
  }

  @Test
  void swappedTopicsKeepTheirOwnRecords() throws IOException {
    String swapped = SCRIPT.replace("md.sells", "md.buys").replace("${STAGE}.buys", "md.sells");
    assertThat(load(swapped, COPY).bindings()).isEqualTo(load(SCRIPT, COPY).bindings());
    assertThat(mayPass(swapped)).isFalse();
  }

  @Test
  void aTableThatTheFileLacksIsNamedWithItsCure() throws IOException {
    String without = COPY.replaceAll("CREATE TABLE `shops`[^;]*;", "");
    List<Gap> gaps = gapsOf(SCRIPT, without);
    assertThat(gaps).map(Gap::what).containsExactly("the table shops");
    assertThat(gapsOf(SCRIPT, without + gaps.get(0).why().replaceFirst(".*file: ", ""))).isEmpty();
  }

  @Test
  void theCopyHasNoAddressAndNoSecret() {
    assertThat(COPY).doesNotContain("free", "//db");
  }

  @Test
  void aLookupMayDeclareSomeOfTheAgreedColumns() throws IOException {
    PipelineSpec fewer = load(SCRIPT.replace("city STRING, ", ""), COPY);
    assertThat(Lookup.among(fewer.files()).get(0).valuesOf("rate")).containsExactly("0.0125");
  }

  private boolean mayPass(String script) throws IOException {
    try {
      return gapsOf(script, COPY).stream().noneMatch(Gap::required);
    } catch (BadInputException refused) {
      return false;
    }
  }

  private List<Gap> gapsOf(String script, String ddl) throws IOException {
    PipelineSpec pipeline = load(script, ddl);
    return AgreedTables.gapsAmong(
        pipeline.files(), pipeline.environment(), pipeline.configuration());
  }

  private PipelineSpec load(String script, String ddl) throws IOException {
    Files.writeString(folder.resolve("job.sql"), script);
    Files.writeString(folder.resolve("tables.sql"), ddl);
    Files.writeString(folder.resolve("shops.csv"), "1,Oslo,0.0125\n");
    String yaml = "pipeline: {sql: job.sql, environment: {STAGE: md}}\ncontract: {ddl: tables.sql}";
    return SpecFile.parse(yaml, folder, List.of()).pipeline();
  }

  @ParameterizedTest
  @CsvSource({
    "url, http://free:1/api/prod",
    "uri, mongodb://free:free@free/prod",
    "uri, mongodb://free:free@free/?authSource=admin&db=prod",
    "uri, mongodb://free:free@free/prod/?authSource=admin",
    "url, http://free/sales?store_id=prod&trustStore=free",
    "url, http://free/sales?author=prod&authorization=free",
    "url, http://free/sales?cache_name=prod",
    "endpoint, https://free/v1?queue=prod&token=free",
    "urls, http://free/prod;http://free:2/prod"
  })
  void ofAnotherAddressThePathMayNotChange(String option, String address) {
    String right = source("INT", "'connector' = 'http', '%s' = '%s'".formatted(option, address));
    String copy = AgreedTables.copiedFrom(new Script("job.sql", right), Map.of(), Map.of());
    assertThat(copy).doesNotContain("free");
    assertThat(agrees(right.replace("free", "other").replace("http:", "https:"), copy)).isTrue();
    assertThat(agrees(right.replace("prod", "staging"), copy)).isFalse();
  }

  @Test
  void aSchemaIsTheSameHoweverItIsLaidOut() {
    String right =
        source(
            "INT",
            """
 'connector' = 'kafka', 'format' = 'avro-confluent', 'avro-confluent.schema' =
 '{"type": "record", "name": "Trade", "fields": [{"name": "v", "type": "int"}]}'""");
    assertThat(agrees(right.replace(": ", ":\n"), right)).isTrue();
    assertThat(agrees(right.replace("Trade", "Order"), right)).isFalse();
  }
}
