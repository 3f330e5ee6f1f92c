package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.determinism.load.Stamps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a job reads its own jar's manifest on a cluster. */
class OwnManifestTest {
  private static final String JAR = "((java.net.JarURLConnection) own.openConnection())";
  private static final String MANIFEST = "new java.util.jar.Manifest";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        JAR + ".getManifest()",
        JAR + ".getJarFile().getManifest()",
        MANIFEST
            + "("
            + JAR
            + ".getJarFile().getInputStream(new java.util.jar.JarEntry(\"META-INF/MANIFEST.MF\")))",
        MANIFEST + "(new java.net.URL(own, \"../../META-INF/MANIFEST.MF\").openStream())",
        MANIFEST
            + "(new java.net.URL(own.toString().split(\"!\")[0] + \"!/META-INF/MANIFEST.MF\").openStream())"
      })
  void aStampIsThereAndTheTrialSaysThatItWasRead(String manifest) throws Exception {
    try (Sandbox sandbox = open(manifest + ".getMainAttributes().getValue(\"Git-Branch\")")) {
      assertThat(run(sandbox)).isEqualTo("release");
      assertThat(sandbox.takeOpenedResources()).contains(JarFile.MANIFEST_NAME);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        JAR + ".getManifest().getMainAttributes().getValue(\"Build-Time\")|META-INF/MANIFEST.MF",
        "own.openStream()|com/example/Job.class"
      })
  void aJobThatAsksForWhatWasTakenOutIsRefusedWithTheLineThatKeepsIt(String asking, String entry)
      throws Exception {
    Stamps stamps =
        new Stamps() {
          @Override
          public byte[] without(String name, byte[] content) {
            return name.endsWith(".class") ? new byte[0] : content;
          }

          @Override
          public boolean isRemoved(byte[] shown) {
            return shown.length == 0;
          }

          @Override
          public boolean hidesLine(String name) {
            return name.equals("Build-Time");
          }
        };
    try (Sandbox sandbox = open(asking).hiding(stamps)) {
      var unused =
          catchThrowable(
              () ->
                  sandbox.runTrial(
                      7, () -> 0, loader -> Probes.call(loader, "com.example.Job.run")));
      assertThat(sandbox.refusal().orElseThrow().message())
          .contains("com.example.Job.run", "'keep: [" + entry + "]'");
    }
  }

  @Test
  void aJobThatAsksForAHiddenLineAsOfAMapIsNotRefused() throws Exception {
    Stamps stamps =
        new Stamps() {
          @Override
          public byte[] without(String name, byte[] content) {
            return content;
          }

          @Override
          public boolean isRemoved(byte[] shown) {
            return false;
          }

          @Override
          public boolean hidesLine(String name) {
            return name.equals("Build-Time");
          }
        };
    String asking =
        JAR
            + ".getManifest().getMainAttributes().get(new java.util.jar.Attributes.Name(\"Build-Time\")) == null";
    try (Sandbox sandbox = open(asking).hiding(stamps)) {
      assertThat(run(sandbox))
          .as("expected to fail: manifest-get-is-not-refused")
          .isEqualTo("true");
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

  /** Another jar, with another manifest, comes first. */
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
        List.of(Compiled.jar(folder, "com.other.Library", ""), jar), Probes.jdkOnly());
  }

  private static String run(Sandbox sandbox) {
    String result =
        sandbox.runTrial(7, () -> 0, loader -> Probes.call(loader, "com.example.Job.run"));
    assertThat(sandbox.refusal()).isEmpty();
    return result;
  }
}
