package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;

/** Compiles a few classes into a jar, to stand for one commit. */
final class Compiled {
  private Compiled() {}

  /** Takes class names, each followed by the body of that class. */
  static Path jar(Path parent, String... namesAndBodies) throws IOException {
    return jarWith("", parent, namesAndBodies);
  }

  /** The same, with these imports in each file. */
  static Path jarWith(String imports, Path parent, String... namesAndBodies) throws IOException {
    Path folder = Files.createTempDirectory(parent, "commit");
    Path classes = folder.resolve("classes");
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    for (int i = 0; i < namesAndBodies.length; i += 2) {
      String name = namesAndBodies[i];
      String simple = name.substring(name.lastIndexOf('.') + 1);
      String source =
          "package %s; %s public class %s implements java.io.Serializable { %s }"
              .formatted(
                  name.substring(0, name.lastIndexOf('.')), imports, simple, namesAndBodies[i + 1]);
      arguments.add(Files.writeString(folder.resolve(simple + ".java"), source).toString());
    }
    run("javac", arguments.toArray(String[]::new));
    Path jar = folder.resolve("commit.jar");
    run("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    return jar;
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
