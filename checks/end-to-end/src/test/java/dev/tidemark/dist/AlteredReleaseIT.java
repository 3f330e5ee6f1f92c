package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No trial runs from a release whose jars are not those that were built. */
class AlteredReleaseIT {
  @TempDir Path folder;

  @Test
  void aStrayAMissingAndADamagedJarAreNamed() throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Path home = linkedCopy(tidemark.folder.resolve("altered"));
    tidemark.paste("altered/bin/tidemark jvm-flags").expect(0);
    tidemark.run("cluster", "init", "--dir=c", "a=127.0.0.1").expect(0);

    Files.copy(home.resolve("lib/tidemark-api.jar"), home.resolve("flink/2.3/older.jar"));
    Files.delete(home.resolve("flink/1.20/jsqlparser.jar"));
    Path oracle = home.resolve("lib/tidemark-oracle.jar");
    byte[] bytes = Files.readAllBytes(oracle);
    bytes[bytes.length / 2] ^= 1;
    Files.delete(oracle);
    Files.write(oracle, bytes);

    for (String command :
        List.of(
            "jvm-flags",
            "check '" + Tidemark.SPEC + "'",
            "run --trials=1 '" + Tidemark.SPEC + "'",
            "worker --cluster=c/worker.yaml --data=worker")) {
      assertThat(
              tidemark
                  .paste("altered/bin/tidemark " + command)
                  .expect(3)
                  .err()
                  .replaceAll("\\s+", " "))
          .contains(
              "flink/2.3/older.jar does not belong",
              "flink/1.20/jsqlparser.jar is missing",
              "lib/tidemark-oracle.jar is damaged");
    }
  }

  @Test
  void aReleaseThatChangesUnderARunGivesNoMoreVerdicts() throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Path home = linkedCopy(tidemark.folder.resolve("altered"));
    String command = "altered/bin/tidemark run '%s' --trials=1000 --runners=1 %s";
    FutureTask<Tidemark.Result> run =
        new FutureTask<>(
            () ->
                tidemark.paste(command.formatted(Tidemark.SPEC, String.join(" ", Tidemark.SMALL))));
    new Thread(run).start();
    Tidemark.await("a runner has started", () -> run.isDone() || !tidemark.runners().isEmpty());

    Files.copy(home.resolve("lib/tidemark-api.jar"), home.resolve("flink/2.3/newer.jar"));

    Tidemark.Result result = run.get();
    assertThat(result.exitCode()).isIn(2, 3);
    assertThat((result.out() + result.err()).replaceAll("\\s+", " "))
        .contains("files have changed");
  }

  private static Path linkedCopy(Path home) throws IOException {
    for (String part : List.of("bin", "lib", "flink")) {
      try (Stream<Path> tree = Files.walk(Tidemark.HOME.resolve(part))) {
        for (Path path : tree.toList()) {
          Path copy = home.resolve(Tidemark.HOME.relativize(path));
          if (Files.isDirectory(path)) {
            Files.createDirectories(copy);
          } else if (path.toString().endsWith(".jar")) {
            Files.createSymbolicLink(copy, path.toAbsolutePath());
          } else {
            Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES);
          }
        }
      }
    }
    return home;
  }
}
