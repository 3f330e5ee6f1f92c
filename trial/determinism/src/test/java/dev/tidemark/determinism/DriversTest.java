package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK looks for JDBC drivers once in its life, and the harness may be the first to ask. */
class DriversTest {
  private static final String DRIVER = "com.example.Driver";

  @Test
  void aJobFindsItsDriverAfterTheHarnessHasLooked(@TempDir Path folder) throws Exception {
    String driver =
        """
        public static class Own implements java.sql.Driver {
          static { System.setProperty("driver", "found"); }
          public java.sql.Connection connect(String url, java.util.Properties all) { return null; }
          public boolean acceptsURL(String url) { return false; }
          public java.sql.DriverPropertyInfo[] getPropertyInfo(String u, java.util.Properties p) {
            return null;
          }
          public int getMajorVersion() { return 1; }
          public int getMinorVersion() { return 0; }
          public boolean jdbcCompliant() { return false; }
          public java.util.logging.Logger getParentLogger() { return null; }
        }
        public static Object look() {
          java.sql.DriverManager.getDrivers();
          return System.getProperty("driver");
        }""";
    Path classes = Compiled.jar(folder, DRIVER, driver).resolveSibling("classes");
    Path services = Files.createDirectories(classes.resolve("META-INF/services"));
    Files.writeString(services.resolve("java.sql.Driver"), DRIVER + "$Own");

    assertThat(ChildJvm.run(folder, List.of(), DriversTest.class, classes.toString()))
        .contains("found");
  }

  public static void main(String[] arguments) throws IOException {
    DriverManager.getDrivers();
    try (Sandbox sandbox = Sandbox.open(List.of(Path.of(arguments[0])), Probes.jdkOnly())) {
      String seen = sandbox.runTrial(0, () -> 0, loader -> Probes.call(loader, DRIVER + ".look"));
      System.out.println(seen);
    }
  }
}
