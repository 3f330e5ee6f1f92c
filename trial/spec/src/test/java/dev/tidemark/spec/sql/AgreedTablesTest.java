package dev.tidemark.spec.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Scope.Gap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private static final String COPY = AgreedTables.copiedFrom(new Script("job.sql", SCRIPT));
  private static final Map<String, List<String>> WORSE_TYPES =
      Map.of(
          "STRING", List.of("VARCHAR(9)", "BIGINT"),
          "INT", List.of("SMALLINT", "FLOAT", "STRING", "INT NOT NULL"),
          "BIGINT", List.of("INT", "DOUBLE", "DECIMAL(9, 0)", "BIGINT NOT NULL"),
          "TIMESTAMP_LTZ", List.of("TIMESTAMP"));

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

  @Test
  void withoutTheFileAnyTopicPasses() {
    Map<String, String> files = new HashMap<>();
    new Script("job.sql", SCRIPT.replace("risk.totals", "staging.totals")).addTo(files);
    assertThat(AgreedTables.gapsAmong(files, Map.of()))
        .as("expected to fail: script-without-agreed-tables-passes")
        .isEmpty();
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
    return AgreedTables.gapsAmong(pipeline.files(), pipeline.environment());
  }

  private PipelineSpec load(String script, String ddl) throws IOException {
    Files.writeString(folder.resolve("job.sql"), script);
    Files.writeString(folder.resolve("tables.sql"), ddl);
    Files.writeString(folder.resolve("shops.csv"), "1,Oslo,0.0125\n");
    String yaml = "pipeline: {sql: job.sql, environment: {STAGE: md}}\ncontract: {ddl: tables.sql}";
    return SpecFile.parse(yaml, folder, List.of()).pipeline();
  }
}
