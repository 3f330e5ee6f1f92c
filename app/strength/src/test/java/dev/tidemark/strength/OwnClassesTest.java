package dev.tidemark.strength;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.SpecFile;
import dev.tidemark.strength.code.OwnClasses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

class OwnClassesTest {
  @TempDir Path folder;

  private void write(String name, String... used) throws IOException {
    ClassWriter type = new ClassWriter(0);
    type.visit(Opcodes.V17, 0, "com/acme/" + name, null, "java/lang/Object", null);
    Stream.of(used).forEach(other -> type.newClass("com/acme/" + other));
    Files.write(
        Files.createDirectories(folder.resolve("com/acme")).resolve(name + ".class"),
        type.toByteArray());
  }

  @Test
  void aClassThatOnlyTheSpecsOwnClassesUseIsNoPartOfTheJob() throws IOException {
    write("Job", "Shared", "Model");
    write("Model", "Job", "Book", "Shared");
    write("Book", "Page");
    for (String leaf : List.of("Page", "Shared", "LoadedByName")) {
      write(leaf);
    }
    String yaml =
        """
        pipeline: {name: a, jars: a.jar, entry-point: com.acme.Job, options: {model: com.acme.Model}}
        contract: {compare: fault-free, inputs: {in: {key: k, watermarks: 0}}, outputs: {out: {}}}
        """;

    assertThat(
            OwnClasses.in(List.of(folder), SpecFile.parse(yaml, folder, List.of()), List.of())
                .files())
        .containsOnlyKeys("com/acme/Job", "com/acme/Shared", "com/acme/LoadedByName");
  }
}
