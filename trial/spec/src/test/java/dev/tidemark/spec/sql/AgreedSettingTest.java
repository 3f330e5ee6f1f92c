package dev.tidemark.spec.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Scope.Gap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@SuppressWarnings("NullAway.Init")
class AgreedSettingTest {
  private static final String SCRIPT =
      """
      CREATE TABLE buys (card STRING, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND
      ) WITH ('connector' = 'kafka', 'topic' = 'buys', 'format' = 'json');
      CREATE TABLE cards (card STRING) WITH ('connector' = 'kafka', 'topic' = 'cards', 'format' = 'json');
      INSERT INTO cards SELECT card FROM buys;
      """;
  private static final String SPEC =
      """
      pipeline: {sql: job.sql}
      contract: {ddl: tables.sql, outputs: {cards: {query: SELECT card FROM buys}}}
      """;

  @TempDir Path folder;

  private static String setting(AgreedSetting setting) {
    return setting.statement(setting == AgreedSetting.TIME_ZONE ? "Asia/Tokyo" : "3 s");
  }

  @ParameterizedTest
  @EnumSource
  void aScriptThatAddsOrDropsOneKeepsItsContractAndCannotPass(AgreedSetting setting)
      throws IOException {
    String set = setting(setting) + SCRIPT;
    for (List<String> change : List.of(List.of(SCRIPT, set), List.of(set, SCRIPT))) {
      String agreed =
          AgreedTables.copiedFrom(new Script("job.sql", change.get(0)), Map.of(), Map.of());
      Spec before = load(change.get(0), agreed);
      Spec after = load(change.get(1), agreed);

      assertThat(after.contract()).isEqualTo(before.contract());
      assertThat(gapsOf(before)).isEmpty();
      assertThat(gapsOf(after))
          .filteredOn(Gap::required)
          .map(Gap::what)
          .containsExactly("the setting " + setting.key);
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneThatOnlyTheScriptHasIsRefusedWithTheLineThatAgreesToIt(AgreedSetting setting)
      throws IOException {
    String tables = SCRIPT.replaceFirst("INSERT.*", "");
    String line = setting(setting);

    assertThatThrownBy(() -> load(line + SCRIPT, tables)).hasMessageEndingWith(line);
    assertThat(load(line + SCRIPT, line + tables).contract())
        .isNotEqualTo(load(SCRIPT, tables).contract());
  }

  @Test
  void aTablesOwnIdleTimeOutMustBeInTheSpec() throws IOException {
    String agreed = AgreedTables.copiedFrom(new Script("job.sql", SCRIPT), Map.of(), Map.of());
    String idle = SCRIPT.replace("'buys',", "'buys', 'scan.watermark.idle-timeout' = '1 min',");
    String line = "contract.inputs.buys.watermarks={idleness: 60000ms}";

    assertThatThrownBy(() -> load(idle, agreed)).hasMessageContaining("{idleness: 60000ms}");
    assertThat(gapsOf(load(idle, agreed, line))).isEmpty();
  }

  private static List<Gap> gapsOf(Spec spec) {
    PipelineSpec job = spec.pipeline();
    return AgreedTables.gapsAmong(job.files(), job.environment(), job.configuration());
  }

  private Spec load(String script, String agreed, String... sets) throws IOException {
    Files.writeString(folder.resolve("job.sql"), script);
    Files.writeString(folder.resolve("tables.sql"), agreed);
    return SpecFile.parse(SPEC, folder, List.of(sets));
  }
}
