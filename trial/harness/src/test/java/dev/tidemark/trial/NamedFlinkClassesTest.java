package dev.tidemark.trial;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedFlinkClassesTest {
  private static final String TABLES = "org/apache/flink/table/api/TableEnvironment";

  @TempDir Path folder;

  @Test
  void aFolderOfClassesIsReadLikeAJar() throws IOException {
    Files.writeString(Files.createDirectories(folder.resolve("a/b")).resolve("Job.class"), TABLES);
    Files.writeString(folder.resolve("Library.class"), "org/apache/flink/Other");
    assertThat(new NamedFlinkClasses().in(List.of(folder, folder.resolve("absent")), "a.b.Job"))
        .containsExactly(TABLES + ".class");
  }

  @Test
  void ofARepeatedEntryTheLaterOneCountsAsForJava() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("a/b/Job.class"));
      zip.write("org/apache/flink/Earlier".getBytes(ISO_8859_1));
      zip.putNextEntry(new ZipEntry("a/b/Two.class"));
      zip.write(TABLES.getBytes(ISO_8859_1));
    }
    Path jar = folder.resolve("job.jar");
    Files.writeString(jar, bytes.toString(ISO_8859_1).replace("Two", "Job"), ISO_8859_1);
    assertThat(new NamedFlinkClasses().in(List.of(jar), "a.b.Job"))
        .containsExactly(TABLES + ".class");
  }
}
