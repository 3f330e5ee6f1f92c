package dev.tidemark.cli.starter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobJarsTest {
  @ParameterizedTest
  @CsvSource({"com.acme/other, 1.20", "org.other/spend, 1.20", "com.amazonaws/runtime,"})
  void theReleaseOfFlinkIsOnlyTakenFromTheJobsOwnPom(
      String artifact, String release, @TempDir Path folder) throws IOException {
    Path jar = folder.resolve("spend-1.0.jar");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      zip.putNextEntry(new ZipEntry("META-INF/maven/" + artifact + "/pom.xml"));
      zip.write("<flink.version>1.20.1</flink.version>".getBytes(UTF_8));
    }

    try (JobJars jars = new JobJars(List.of(jar))) {
      assertThat(jars.flinkVersion("com.acme.jobs.Spend")).isEqualTo(Optional.ofNullable(release));
    }
  }
}
