package dev.tidemark.dist.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches a runner from inside the JDK, for a reader of the user's jars that nobody knows of. */
class JarReadersIT {
  private static final Path EXAMPLES = Path.of(System.getProperty("tidemark.home"), "examples");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"reference", "flink-risk", "flink-sql", "flink-jdbc"})
  void onlyTheClassPathAndTheChoiceOfFlinkReadAUsersJar(String example) throws Exception {
    LoadedSpec loaded =
        SpecFile.load(
            EXAMPLES.resolve(example).resolve("tidemark.yaml"),
            List.of("workload.events=2000", "workload.keys=20"));
    Path watched = Files.createDirectory(folder.resolve("watched"));
    List<Path> jars = new ArrayList<>();
    for (Path jar : loaded.jars()) {
      jars.add(Files.copy(jar, watched.resolve(jars.size() + ".jar")));
    }
    Subject subject = Subject.of(SpecJson.write(loaded.spec()), jars);
    Path log = folder.resolve("uses");
    Launcher audited = launcher().withOptions(JarAudit.options(folder, watched, log));

    try (Slot slot = new Slot(audited)) {
      assertThat(slot.run(subject, 1).outcome()).isEqualTo(Outcome.PASS);
    }

    List<JarAudit.Use> uses = JarAudit.read(log);
    assertThat(uses).anyMatch(use -> use.entry().endsWith(".class"));
    assertThat(uses.stream().filter(use -> !isKnown(use))).isEmpty();
  }

  /** A jar is also opened and closed to see whether it is one. */
  private static boolean isKnown(JarAudit.Use use) {
    return use.caller().startsWith("dev.tidemark.determinism.load.ClassPath")
        || use.caller().equals("dev.tidemark.trial.NamedFlinkClasses")
        || (use.caller().equals("dev.tidemark.trial.Engines") && use.method().equals("open"));
  }

  private Launcher launcher() {
    return new Launcher(
        folder, Path.of(System.getProperty("test.cache")), RunnerMemory.fixed(1024), 600);
  }
}
