package dev.tidemark.determinism;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.load.JarQuestions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways in which a job can learn something of its jar, in a JVM with the patch. */
class JarQuestionsTest {
  private static final String JAR =
      "((java.net.JarURLConnection) Job.class.getResource(\"Job.class\").openConnection()).getJarFile()";
  private static final String MANIFEST = JarFile.MANIFEST_NAME;
  private static final String LISTING = "listing";

  private static final List<Map.Entry<String, String>> WAYS =
      List.of(
          entry("Job.class.getPackage().getName()", "com/example/Job.class"),
          entry("Job.class.getPackage().getImplementationVersion()", MANIFEST),
          entry("Job.class.getPackage().toString()", MANIFEST),
          entry(
              "Package.class.getMethod(\"getSpecificationVendor\").invoke(Job.class.getPackage())",
              MANIFEST),
          entry("String.class.getPackage().getImplementationVersion()", "com/example/Job.class"),
          entry(JAR + ".getManifest().getEntries()", MANIFEST),
          entry("Job.class.getResource(\"absent.txt\")", "com/example/absent.txt"),
          entry(
              "java.util.ServiceLoader.load(Runnable.class).findFirst()",
              "META-INF/services/java.lang.Runnable"),
          entry(JAR + ".getJarEntry(\"absent\")", "absent"),
          entry(JAR + ".size()", LISTING),
          entry(JAR + ".stream().count()", LISTING));

  @TempDir Path folder;

  @Test
  void eachIsNotedWhateverTheAnswer_andOnlyAJobThatAsksForAVersionDependsOnIt() throws Exception {
    List<String> jars = new ArrayList<>();
    for (Map.Entry<String, String> way : WAYS) {
      jars.add(jarThatAsks(way.getKey(), jars.size()).toString());
    }

    List<String> lines = ChildJvm.run(folder, List.of(), Child.class, jars.toArray(String[]::new));

    for (int i = 0; i < WAYS.size(); i++) {
      String question = WAYS.get(i).getValue();
      List<String> asked = List.of(lines.get(i).split(" "));
      assertThat(asked).as(WAYS.get(i).getKey()).contains(question);
      assertThat(asked.contains(MANIFEST))
          .as(WAYS.get(i).getKey())
          .isEqualTo(question.equals(MANIFEST));
    }
  }

  private Path jarThatAsks(String expression, int number) throws Exception {
    Path own = Files.createDirectory(folder.resolve("job-" + number));
    Path jar =
        Compiled.jar(
            own,
            "com.example.Job",
            "public static Object run() throws Exception { return \"\" + %s; }"
                .formatted(expression));
    Path manifest = Files.writeString(own.resolve("manifest"), "Implementation-Version: 1.4\n");
    assertThat(
            ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "ufm", jar.toString(), manifest.toString()))
        .isZero();
    return jar;
  }

  /** Prints a line of questions for each jar. */
  static final class Child implements JarQuestions.Visitor {
    public static void main(String[] jars) {
      for (String jar : jars) {
        JarQuestions.forget();
        try (Sandbox sandbox = Sandbox.open(List.of(Path.of(jar)), Probes.jdkOnly())) {
          sandbox.runTrial(7, () -> 0, loader -> Probes.call(loader, "com.example.Job.run"));
        }
        JarQuestions.showTo(new Child());
        System.out.println();
      }
    }

    @Override
    public void entry(String name) {
      System.out.print(name + " ");
    }

    @Override
    public void search(String fileName) {
      entry(fileName);
    }

    @Override
    public void listing() {
      entry(LISTING);
    }
  }
}
