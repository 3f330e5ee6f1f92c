package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.determinism.load.Stamps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a job reads its own jar's manifest on a cluster. */
class OwnManifestTest {
  private static final String JAR = "((java.net.JarURLConnection) own.openConnection())";
  private static final String MANIFEST = "new java.util.jar.Manifest";

  private static final String TEXT = "Job.class.getResourceAsStream(\"/META-INF/MANIFEST.MF\")";
  private static final String LINES = JAR + ".getManifest().getMainAttributes()";
  private static final String NAME = "new java.util.jar.Attributes.Name(\"Build-Time\")";

  private static final Stamps BUILD_TIME =
      new Stamps() {
        @Override
        public boolean hidesLines() {
          return true;
        }

        @Override
        public boolean hidesLine(String name) {
          return name.equals("Build-Time");
        }
      };

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        JAR + ".getManifest()",
        MANIFEST + "(" + TEXT + ")",
        MANIFEST + "(" + TEXT + ") {}",
        "((java.util.concurrent.Callable<java.util.jar.Manifest>) () -> { var m = "
            + MANIFEST
            + "(); m.read("
            + TEXT
            + "); return m; }).call()",
        JAR + ".getJarFile().getManifest()",
        MANIFEST
            + "("
            + JAR
            + ".getJarFile().getInputStream(new java.util.jar.JarEntry(\"META-INF/MANIFEST.MF\")))",
        MANIFEST + "(new java.net.URL(own, \"../../META-INF/MANIFEST.MF\").openStream())",
        MANIFEST
            + "(new java.net.URL(own.toString().split(\"!\")[0] + \"!/META-INF/MANIFEST.MF\").openStream())"
      })
  void aLineThatIsNoStampIsThere(String manifest) throws Exception {
    try (Sandbox sandbox =
        open(manifest + ".getMainAttributes().getValue(\"Git-Branch\")").hiding(BUILD_TIME)) {
      assertThat(run(sandbox)).isEqualTo("release");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LINES + ".getValue(\"Build-Time\")",
        LINES + ".get(" + NAME + ")",
        LINES + ".getOrDefault(" + NAME + ", \"\")",
        LINES + ".containsKey(" + NAME + ")",
        LINES + ".remove(" + NAME + ")",
        LINES + ".containsValue(\"noon\")",
        LINES + ".entrySet().size()",
        LINES + ".keySet().toString()",
        LINES + ".values().toString()",
        LINES + ".size()",
        MANIFEST + "(" + JAR + ".getManifest()).getEntries()",
        MANIFEST + "(" + TEXT + ").getMainAttributes().get(" + NAME + ")",
        MANIFEST + "(new java.io.BufferedInputStream(" + TEXT + ")).getEntries()",
        TEXT + ".readAllBytes().length",
        TEXT + ".available()",
        "new java.util.Scanner(" + TEXT + ").nextLine()",
        JAR + ".getJarFile().getEntry(\"META-INF/MANIFEST.MF\").getSize()"
      })
  void anyLookThatAStampCouldChangeIsRefusedUnlessTheManifestIsKept(String look) throws Exception {
    try (Sandbox sandbox = open(look)) {
      run(sandbox);
      assertThat(refusalIn(sandbox.hiding(BUILD_TIME)))
          .contains("com.example.Job.run", "'keep: [META-INF/MANIFEST.MF]'");
    }
  }

  @Test
  void aJobThatOpensAFileOfStampsIsRefusedWithTheLineThatKeepsIt() throws Exception {
    Stamps stamps =
        new Stamps() {
          @Override
          public boolean isRemoved(byte[] shown) {
            return true;
          }
        };
    try (Sandbox sandbox = open("own.openStream()").hiding(stamps)) {
      assertThat(refusalIn(sandbox))
          .contains("com.example.Job.run", "'keep: [com/example/Job.class]'");
    }
  }

  @Test
  void aJobThatReadsItsWholeJarIsRefused() throws Exception {
    String jar = "Job.class.getProtectionDomain().getCodeSource().getLocation().openStream()";
    try (Sandbox sandbox = open("new java.util.jar.JarInputStream(" + jar + ").getManifest()")) {
      assertThat(refusalIn(sandbox))
          .contains("com.example.Job.run", "the file that holds its classes");
    }
  }

  @Test
  void aPackageKnowsItsVersion() throws Exception {
    try (Sandbox sandbox = open("Job.class.getPackage().getImplementationVersion()")) {
      assertThat(run(sandbox)).isEqualTo("1.4");
    }
  }

  @Test
  void theJarShowsNothingOfThisMachine() throws Exception {
    String jar = JAR + ".getJarFile()";
    try (Sandbox sandbox =
        open(
            jar
                + ".getName() + "
                + jar
                + ".stream().filter(e -> !e.isDirectory()).map(e -> e + \" \" + e.getTime()).toList()")) {
      assertThat(run(sandbox))
          .isEqualTo("/pipeline/1.jar[META-INF/MANIFEST.MF -1, com/example/Job.class -1]");
    }
  }

  /** A stand-in, with another manifest, comes first. */
  private Sandbox open(String expression) throws Exception {
    Path jar =
        Compiled.jar(
            folder,
            "com.example.Job",
            "public static Object run() throws Exception { var own = Job.class.getResource(\"Job.class\"); return %s; }"
                .formatted(expression));
    Path manifest =
        Files.writeString(
            folder.resolve("manifest"), "Git-Branch: release\nImplementation-Version: 1.4\n");
    assertThat(
            ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "ufm", jar.toString(), manifest.toString()))
        .isZero();
    return Sandbox.open(
            List.of(Compiled.jar(folder, "com.other.Library", ""), jar), Probes.jdkOnly())
        .ofUser(List.of(jar));
  }

  private static String refusalIn(Sandbox sandbox) {
    var unused =
        catchThrowable(
            () ->
                sandbox.runTrial(7, () -> 0, loader -> Probes.call(loader, "com.example.Job.run")));
    return sandbox.refusal().orElseThrow().message();
  }

  private static String run(Sandbox sandbox) {
    String result =
        sandbox.runTrial(7, () -> 0, loader -> Probes.call(loader, "com.example.Job.run"));
    assertThat(sandbox.refusal()).isEmpty();
    return result;
  }
}
