package dev.tidemark.flink.files;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT id, shop FROM pay | true",
        "SELECT UPPER(s) AS `shop`, id FROM pay | true",
        "SELECT * FROM (SELECT shop FROM pay) | true",
        "SELECT id FROM pay WHERE shop > 1 | false",
        "SELECT COUNT(*), MAX(shop) AS m FROM (SELECT shop FROM pay) | false"
      })
  void onlyAColumnOfTheResultCounts(String query, boolean counts) {
    assertThat(FolderColumns.selects(query, "shop")).isEqualTo(counts);
  }
}
