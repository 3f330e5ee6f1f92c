package dev.tidemark.junit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaseFoldersTest {
  @Test
  void everyCaseUnderAFolderIsATest(@TempDir Path root) throws IOException {
    for (String folder : List.of("cases", "cases/sinks", "shared")) {
      Files.createFile(Files.createDirectories(root.resolve(folder)).resolve("a.case.json"));
    }
    Path cases = root.resolve("cases");
    Files.createSymbolicLink(cases.resolve("linked"), root.resolve("shared"));

    assertThat(TidemarkExtension.casesAt(cases).map(file -> cases.relativize(file).toString()))
        .containsExactly("a.case.json", "linked/a.case.json", "sinks/a.case.json");
  }
}
