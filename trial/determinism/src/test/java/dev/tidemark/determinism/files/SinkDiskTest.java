package dev.tidemark.determinism.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkDiskTest {
  @ParameterizedTest
  @CsvSource({
    "/tmp/out/part-1.json, true",
    "/out/avg-temp-1.json, true",
    "/out/orders-pending-1.json, true",
    "/home/flink/.local/out/part-1.json, true",
    "/out/.part-1.json, false",
    "/out/part-1.json.tmp, false",
    "/out/part-1_pending, false",
    "/out/part-1.inprogress.f00d, false",
    "/out/_work/part-1.json, false",
    "/out/_temporary/0/task-3/part-1.json, false"
  })
  void aReaderSeesAFileByItsWholePath(String path, boolean seen) {
    assertThat(SinkDisk.isUnfinished(Path.of(path))).isEqualTo(!seen);
  }
}
