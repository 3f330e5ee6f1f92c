package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job gets from the engine's long-lived classes. */
class HostClassesTest {
  private static final String LIBRARY = "org.apache.text.Library";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"java., job", "org.apache.text., host"})
  void aJobsOwnCopyOfALibraryGoesFirstUnlessItsNameIsReserved(String reserved, String whose)
      throws IOException {
    try (URLClassLoader host = Loaders.trusted(List.of(library("host")), Probes.jdkOnly());
        Sandbox sandbox =
            Sandbox.open(List.of(library("job")), host).askingParentFirstFor(List.of(reserved))) {
      assertThat(call(sandbox, LIBRARY + ".whose")).isEqualTo(whose);
    }
  }

  @Test
  void aZoneThatTheHostKeepsInAConstantIsEachTrialsOwn() throws IOException {
    Path jar =
        Compiled.jar(
            folder,
            "org.apache.time.Dates",
            """
            static final java.util.TimeZone LOCAL = java.util.TimeZone.getDefault();
            public static Object hour() {
              var calendar = java.util.Calendar.getInstance(LOCAL);
              calendar.setTimeInMillis(1_720_000_000_000L);
              return calendar.get(java.util.Calendar.HOUR_OF_DAY);
            }
            """);
    try (URLClassLoader host = Loaders.trusted(List.of(jar), Probes.jdkOnly());
        Sandbox sandbox = Sandbox.open(List.of(), host)) {
      Map.of("UTC", "9", "Europe/Berlin", "11", "America/New_York", "5")
          .forEach(
              (zone, hour) -> {
                sandbox.use(
                    new MachineSetup(
                        TimeZone.getTimeZone(zone),
                        Locale.US,
                        StandardCharsets.UTF_8,
                        Map.of(),
                        false));
                assertThat(call(sandbox, "org.apache.time.Dates.hour")).isEqualTo(hour);
              });
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "org.apache.commons.x",
        "org.apache.flink.shaded.guava33",
        "org.apache.flink.shaded.jackson2"
      })
  void aLibraryOfTheHostIsAsNewInEachTrial_howeverItIsReached(String library) throws IOException {
    Path engine =
        Compiled.jar(
            folder,
            library + ".Facts",
            "public static final StringBuilder SEEN = new StringBuilder(java.util.Locale.getDefault().getLanguage());",
            "org.apache.flink.Format",
            "public static Object read() { return %s.Facts.SEEN.append('!'); }".formatted(library),
            "com.example.Job",
            """
            public static Object direct() { return LIBRARY.Facts.SEEN.append('!'); }
            public static Object reflected() throws Exception {
              return ((StringBuilder) LIBRARY.Facts.class.getField("SEEN").get(null)).append('!');
            }
            """
                .replace("LIBRARY", library));

    try (URLClassLoader host = Loaders.trusted(List.of(engine), Probes.jdkOnly());
        Sandbox sandbox =
            Sandbox.open(List.of(engine), host).askingParentFirstFor(List.of("java.", "org."))) {
      for (String way :
          List.of(
              "com.example.Job.direct",
              "com.example.Job.reflected",
              "org.apache.flink.Format.read")) {
        for (Locale locale : List.of(Locale.GERMANY, Locale.FRANCE)) {
          sandbox.use(
              new MachineSetup(
                  TimeZone.getTimeZone("UTC"), locale, StandardCharsets.UTF_8, Map.of(), false));
          assertThat(call(sandbox, way)).as(way).isEqualTo(locale.getLanguage() + "!");
        }
      }
    }
  }

  @Test
  void nettysGeneratorIsAsNewInEachTrial() throws IOException {
    String name = "org.apache.flink.shaded.netty4.io.netty.util.internal.ThreadLocalRandom";
    Path jar =
        Compiled.jar(
            folder, name, "static int seeds; public static Object next() { return ++seeds; }");

    try (URLClassLoader host = Loaders.trusted(List.of(jar), Probes.jdkOnly());
        Sandbox sandbox = Sandbox.open(List.of(), host)) {
      assertThat(call(sandbox, name + ".next"))
          .isEqualTo("1")
          .isEqualTo(call(sandbox, name + ".next"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tasksGetNoDateParserThatMainHasCached(boolean inTheJobsJar) throws IOException {
    String format = "org.apache.commons.lang3.time.FastDateFormat";
    List<Path> jar =
        List.of(
            Compiled.jar(
                folder,
                format,
                "static int cached; public static Object use() { return ++cached; }"));

    try (URLClassLoader host = Loaders.trusted(inTheJobsJar ? List.of() : jar, Probes.jdkOnly());
        Sandbox sandbox = Sandbox.open(jar, host)) {
      String inTask =
          sandbox.runTrial(
              7,
              () -> 0,
              loader -> {
                Probes.call(loader, format + ".use");
                Sandbox.afterMain();
                return Probes.call(loader, format + ".use");
              });
      assertThat(inTask).isEqualTo("1");
    }
  }

  @Test
  void aSetOfTheHostsLibraryHashesAsItsTwinOfTheJdk() throws Exception {
    Path jar =
        Compiled.jar(
            folder,
            "org.apache.flink.shaded.guava33.Sets",
            """
            public static Object of(Object only) {
              int hash = only.hashCode();
              return new java.util.HashSet<>(java.util.Set.of(only)) { public int hashCode() { return hash; } };
            }
            """,
            "com.example.Job",
            """
            public static Object alike() {
              Object kept = org.apache.flink.shaded.guava33.Sets.of(String.class), twin = java.util.Set.of(String.class);
              return kept.hashCode() == twin.hashCode() && new java.util.HashSet<>(java.util.List.of(twin)).contains(kept);
            }
            """);

    assertThat(ChildJvm.run(folder, List.of(), HostClassesTest.class, jar.toString()))
        .containsExactly("true");
  }

  /** Hashes are salted only in a patched JVM. */
  public static void main(String[] arguments) throws IOException {
    Path jar = Path.of(arguments[0]);
    try (URLClassLoader host = Loaders.trusted(List.of(jar), Probes.jdkOnly());
        Sandbox sandbox =
            Sandbox.open(List.of(jar), host).askingParentFirstFor(List.of("java.", "org."))) {
      System.out.println(call(sandbox, "com.example.Job.alike"));
    }
  }

  private Path library(String whose) throws IOException {
    return Compiled.jar(
        folder, LIBRARY, "public static Object whose() { return \"" + whose + "\"; }");
  }

  private static String call(Sandbox sandbox, String method) {
    return sandbox.runTrial(7, () -> 0, loader -> Probes.call(loader, method));
  }
}
