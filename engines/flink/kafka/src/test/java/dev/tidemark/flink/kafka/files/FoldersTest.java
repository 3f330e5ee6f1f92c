package dev.tidemark.flink.kafka.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoldersTest {
  private final Folders folders = new Folders();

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
    "/out/_work/7/part-1.json, false",
    "/out/.batches/7/3/part-1.json, false",
    "/out/7.tmp/part-1.json, false",
    "/out/_work/part-1.json, false",
    "/out/_temporary/0/task-3/part-1.json, false"
  })
  void aReaderSeesAFileByItsWholePath(String path, boolean seen) {
    assertThat(folders.isUnfinished(Path.of(path))).isEqualTo(!seen);
  }

  @Test
  void onlyHiddenFoldersBelowOneThatTheSinkNamesCount() {
    folders.name(Path.of("/volumes/_data/out/_work/%s"));

    assertThat(folders.isUnfinished(Path.of("/volumes/_data/out/7/part.json"))).isFalse();
    assertThat(folders.isUnfinished(Path.of("/volumes/_data/out/_work/7/part.json"))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/data/copies/_temporary/0, false",
    "/data/copies/_work/0, false",
    "/data/.staging/copies, false",
    "/data/_volume/copies, true",
    "/data/copies/more, true"
  })
  void namingAStagingFolderShowsItToNoReader(String folder, boolean seen) {
    folders.name(Path.of(folder));
    folders.name(Path.of("/data/copies"));
    folders.name(Path.of("/"));

    assertThat(folders.isUnfinished(Path.of(folder, "part.json"))).isEqualTo(!seen);
  }

  @Test
  void aNamedPathThatWasSaidToExistMayBeAFile() {
    Path path = Path.of("/data/copies");
    folders.name(path);

    assertThat(folders.wasGuessed(path)).isFalse();
    assertThat(folders.answer(path)).isTrue();
    assertThat(folders.wasGuessed(path)).isTrue();
  }

  @Test
  void aFolderThatTheSinkDemandsIsThere_butNoFileOfItsOwn() {
    Path folder = Path.of("/data/shop.copies");
    folders.demand(folder);
    assertThat(folders.answer(folder)).isTrue();
    assertThat(folders.hasParentOf(folder.resolve("1.json"))).isTrue();

    folders.demand(folder.resolve("2.json"));
    assertThat(folders.answer(folder.resolve("2.json"))).isFalse();
  }

  @Test
  void aFolderIsThereIfTheSinkNamesOrMakesIt() {
    folders.name(Path.of("/data/out"));
    folders.make(Path.of("/data/out"));

    assertThat(folders.has(Path.of("/data"))).isTrue();
    assertThat(folders.hasParentOf(Path.of("/data/out/part.json"))).isTrue();
    assertThat(folders.hasParentOf(Path.of("/data/out/day=1/part.json"))).isFalse();
  }

  @Test
  void aSinkThatMakesNoFolderIsGrantedOnlyAFew() {
    assertThat(
            IntStream.range(0, 9).filter(day -> folders.hasParentOf(Path.of("/out/" + day + "/a"))))
        .containsExactly(0, 1, 2, 3);
  }
}
