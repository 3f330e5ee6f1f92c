package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the worker's disk holds reaches no trial, through the engine or through logging. */
class WorkersDiskTest {
  private static final String ENGINE = "org.apache.flink.Lookup";
  private static final String LOGGING = "ch.qos.logback.Include";

  @Test
  void aTrialIsTheSameWithAndWithoutAFile(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("levels.txt");
    String read =
        """
        public static Object read() {
          try (var in = new java.io.FileInputStream("%s")) {
            return in.read();
          } catch (java.io.IOException e) {
            return "absent";
          }
        }"""
            .formatted(file);
    String engine = Compiled.jar(folder, ENGINE, read).toString();
    String pipeline = Compiled.jar(folder, LOGGING, read).toString();

    List<String> printed =
        ChildJvm.run(folder, List.of(), WorkersDiskTest.class, engine, pipeline, file.toString());

    String refused = "use the file " + file;
    assertThat(printed).containsSubsequence(refused, "absent", refused, "absent");
  }

  public static void main(String[] arguments) throws IOException {
    try (URLClassLoader engine = Loaders.trusted(List.of(Path.of(arguments[0])), Probes.jdkOnly());
        Sandbox sandbox = Sandbox.open(List.of(Path.of(arguments[1])), engine)) {
      readThroughBoth(sandbox);
      Files.writeString(Path.of(arguments[2]), "DEBUG");
      readThroughBoth(sandbox);
    }
  }

  private static void readThroughBoth(Sandbox sandbox) {
    for (String reader : List.of(ENGINE, LOGGING)) {
      String result = sandbox.runTrial(0, () -> 0, loader -> Probes.call(loader, reader + ".read"));
      System.out.println(sandbox.refusal().map(Refusal::action).orElse(result));
    }
  }
}
