package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.runtime.Troubles;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the JVM has compiled, or how often it has made a call, changes no answer. */
class WarmJvmTest {
  private static final String JOB =
      """
      static long length(int links) { return links == 0 ? 0 : 1 + length(links - 1); }
      static Object hiding(java.util.function.Supplier<Object> work) {
        Object result = "hidden";
        try { result = work.get(); } finally { return result; }
      }
      public static Object shallow() { return hiding(() -> length(15_000)); }
      public static Object deep() { return hiding(() -> length(30_000)); }
      static int size(int node) {
        return 1 + java.util.stream.IntStream.range(Math.max(0, node - 1), node).boxed()
            .filter(java.util.Objects::nonNull).distinct().mapToInt(Job::size).sum();
      }
      public static Object streams() { return hiding(() -> size(3_000)); }
      public static Object regex() { return hiding(() -> "ab".repeat(3_000).matches("(a|b)*")); }
      public static Object nested() {
        Object all = "";
        for (int i = 0; i < 15_000; i++) all = new java.util.ArrayList<>(java.util.List.of(all));
        return hiding(all::hashCode);
      }
      public static Object reflected() throws Exception {
        try {
          return Job.class.getDeclaredMethod("length", int.class).invoke(null, "text");
        } catch (IllegalArgumentException e) {
          return e.getMessage();
        }
      }
      """;

  /** Prints the different answers that each method gives in many trials. */
  public static void main(String[] arguments) {
    try (Sandbox sandbox = Sandbox.open(List.of(Path.of(arguments[0])), Probes.jdkOnly())) {
      for (String method : List.of("shallow", "deep", "regex", "nested", "reflected")) {
        Set<String> answers = new TreeSet<>();
        // The interpreter counts frames slowly, and only reflection warms up in it.
        int trials = arguments[1].equals("-Xint") && !method.equals("reflected") ? 5 : 40;
        for (int trial = 0; trial < trials; trial++) {
          Troubles.forgetExhaustion();
          String answer =
              sandbox.runTrial(
                  1, () -> 0, loader -> Probes.call(loader, "com.example.Job." + method));
          answers.add(Troubles.exhaustion() == null ? answer : "overflow");
        }
        System.out.println(
            method.equals("reflected") ? answers.size() + " wording" : answers.toString());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-Xint", "-Xbatch"})
  void everyTrialGivesTheSame(String mode, @TempDir Path folder) throws Exception {
    Path job = Compiled.jar(folder, "com.example.Job", JOB);

    assertThat(ChildJvm.run(folder, List.of(mode), WarmJvmTest.class, job.toString(), mode))
        .containsExactly("[15000]", "[overflow]", "[overflow]", "[overflow]", "1 wording");
  }

  @Test
  void fewCallsWithManyFramesEachOverflow(@TempDir Path folder) throws Exception {
    Path job = Compiled.jar(folder, "com.example.Job", JOB);

    try (Sandbox sandbox = Sandbox.open(List.of(job), Probes.jdkOnly())) {
      String answer =
          sandbox.runTrial(1, () -> 0, loader -> Probes.call(loader, "com.example.Job.streams"));
      assertThat(answer).isEqualTo("hidden");
      assertThat(Troubles.exhaustion()).isNotNull();
    } finally {
      Troubles.forgetExhaustion();
    }
  }
}
