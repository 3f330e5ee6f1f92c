package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.runtime.Troubles;
import dev.tidemark.determinism.stack.DepthWatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recursion within a library ends the same way, whether or not its calls were being counted. */
class LibraryRecursionTest {
  /** Each is a method, its depth in frames, and whether that is too deep. */
  private static final List<String> CASES =
      List.of(
          "length 30000 true",
          "length 15000 false",
          "even 30000 true",
          "even 15000 false",
          "field 30000 true",
          "field 15000 false",
          "ping 30000 true",
          "ping 15000 false",
          "six0 22000 true",
          "many0 22000 false",
          "many0 54000 true");

  private static Path library;

  @BeforeAll
  static void compile(@TempDir Path folder) throws Exception {
    String chain =
        """
        static long length(int links) { return links == 0 ? 0 : 1 + length(links - 1); }
        static long even(int links) { return links == 0 ? 0 : 1 + odd(links - 1); }
        static long odd(int links) { return 1 + even(links - 1); }
        static long field(int links) { return links == 0 ? 0 : 1 + Codec.serialize(links - 1); }
        static long ping(int links) { return links == 0 ? 0 : 1 + Codec.pong(links - 1); }
        public static Object warm() { long sum = 0;
          ((Runnable) java.lang.reflect.Proxy.newProxyInstance(Chain.class.getClassLoader(), new Class<?>[] {Runnable.class}, (p, m, a) -> null)).run();
          for (int i = 0; i < 2_000; i++) sum += length(64) + even(64) + field(64) + ping(64) + six0(64) + many0(64);
          return sum; }
        """
            + cycle("six", 6)
            + cycle("many", 17)
            + CASES.stream()
                .map(each -> each.split(" ", -1))
                .map(
                    words ->
                        "public static Object %1$s_%2$s() { return %1$s(%2$s); }"
                            .formatted(words[0], words[1]))
                .collect(Collectors.joining("\n"));
    String codec =
        """
        static long serialize(int links) { return 1 + Chain.field(links - 1); }
        static long pong(int links) { return 1 + Chain.ping(links - 1); }
        """;
    library = Compiled.jar(folder, "com.google.Chain", chain, "com.google.Codec", codec);
  }

  /** Its methods are so small that the compiler puts all of them into one frame. */
  private static String cycle(String name, int length) {
    return IntStream.range(0, length)
        .mapToObj(
            at ->
                "static int %1$s%2$d(int n) { return %4$s%1$s%3$d(n - 1); }\n"
                    .formatted(name, at, (at + 1) % length, at == 0 ? "n <= 0 ? 0 : " : ""))
        .collect(Collectors.joining());
  }

  /** Prints each case as it turns out, and then how often shallow work was done again. */
  public static void main(String[] arguments) {
    AtomicInteger shallowRepeats = new AtomicInteger();
    for (String each : List.of(arguments).subList(1, arguments.length)) {
      try (Sandbox sandbox = Sandbox.open(List.of(Path.of(arguments[0])), Probes.jdkOnly())) {
        // This leaves the library's code compiled, and its calls uncounted.
        overflows(sandbox, "warm", shallowRepeats::incrementAndGet);
        System.out.println(outcomeOf(sandbox, each));
      }
    }
    System.out.println(shallowRepeats);
  }

  private static String outcomeOf(Sandbox sandbox, String each) {
    String[] words = each.split(" ", -1);
    boolean overflows = overflows(sandbox, words[0] + "_" + words[1], () -> {});
    return words[0] + " " + words[1] + " " + overflows;
  }

  private static boolean overflows(Sandbox sandbox, String method, Runnable undo) {
    Supplier<Boolean> trial =
        () -> {
          Troubles.forgetExhaustion();
          String answer =
              sandbox.runTrial(
                  1, () -> 0, loader -> Probes.call(loader, "com.google.Chain." + method));
          assertThat(answer).doesNotContain("IllegalAccessError");
          return Troubles.exhaustion() != null;
        };
    try {
      return DepthWatch.retrying(() -> sandbox.limitingLibraries(trial), undo);
    } finally {
      Troubles.forgetExhaustion();
    }
  }

  @Test
  void inAJvmThatCountsFromTheStart() {
    try (Sandbox sandbox = Sandbox.open(List.of(library), Probes.jdkOnly())) {
      assertThat(CASES).allMatch(each -> outcomeOf(sandbox, each).equals(each));
    }
  }

  /** From about 27,000 interpreted frames, the JVM's own limit would come before any count. */
  @ParameterizedTest
  @ValueSource(ints = {15_000, 22_000})
  void theJobsMethodsNoticeADeepStackOfTheJdks(int frames, @TempDir Path folder) throws Exception {
    String steps =
        """
        public static Object run(int frames) {
          java.util.function.IntUnaryOperator all = n -> n;
          for (int i = 0; i < frames; i++) all = all.andThen(n -> n + 1);
          return all.applyAsInt(0); }
        """;
    String chain = "public static Object steps() { return com.example.Steps.run(" + frames + "); }";
    Path jar = Compiled.jar(folder, "com.google.Chain", chain, "com.example.Steps", steps);

    try (Sandbox sandbox = Sandbox.open(List.of(jar), Probes.jdkOnly())) {
      assertThat(overflows(sandbox, "steps", () -> {})).isEqualTo(frames > 20_000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"-XX:TieredStopAtLevel=1", "-XX:-TieredCompilation"})
  void inOneThatAddsItsCountersLater(String compiler, @TempDir Path folder) throws Exception {
    // The first case meets code that has no counters at all, and so the smallest frames.
    for (String first : List.of("six0 22000 true", "many0 54000 true")) {
      List<String> cases = new ArrayList<>(List.of(first));
      cases.addAll(CASES);
      List<String> arguments = new ArrayList<>(List.of(library.toString()));
      arguments.addAll(cases);
      cases.add("0");

      assertThat(
              ChildJvm.run(
                  folder,
                  List.of("-Xbatch", compiler),
                  LibraryRecursionTest.class,
                  arguments.toArray(String[]::new)))
          .isEqualTo(cases);
    }
  }
}
