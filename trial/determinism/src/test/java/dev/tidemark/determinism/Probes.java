package dev.tidemark.determinism;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.example.leaks.Leak;
import java.io.File;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the leaky methods as trials: each once, then again after a simulated restart. */
final class Probes {
  static final int SEEDS = 8;
  static final String RESTART = " | restart | ";

  private static final String PACKAGE = "com.example.leaks.";
  private static final List<String> GROUPS =
      List.of(
          "Time",
          "Random",
          "Order",
          "Static",
          "Machine",
          "Indirect",
          "Jdk",
          "Hash",
          "EqualHash",
          "File",
          "History",
          "Setting",
          "Pool",
          "Refused");

  private Probes() {}

  /** Prints every probe's result for every seed, after a history that the argument chooses. */
  public static void main(String[] arguments) {
    int history = Integer.parseInt(arguments[0]);
    List<Map.Entry<String, Integer>> trials = new ArrayList<>();
    for (String probe : all().keySet()) {
      for (int seed = -history; seed < SEEDS; seed++) {
        trials.add(Map.entry(probe, seed));
      }
    }
    Collections.shuffle(trials, new Random(history));
    try (Sandbox sandbox = open()) {
      for (Map.Entry<String, Integer> trial : trials) {
        String result = run(sandbox, trial.getKey(), trial.getValue());
        if (trial.getValue() >= 0) {
          System.out.println(trial.getKey() + "\t" + trial.getValue() + "\t" + result);
        }
      }
    }
  }

  static Map<String, Leak> all() {
    Map<String, Leak> probes = new TreeMap<>();
    for (String group : GROUPS) {
      try {
        for (var method :
            Class.forName(PACKAGE + group + "Leaks", false, Probes.class.getClassLoader())
                .getMethods()) {
          if (method.isAnnotationPresent(Leak.class)) {
            probes.put(group + "Leaks." + method.getName(), method.getAnnotation(Leak.class));
          }
        }
      } catch (ClassNotFoundException e) {
        throw new AssertionError(e);
      }
    }
    return probes;
  }

  static Sandbox open() {
    Map<String, byte[]> files = Map.of("conf/job.conf", "supplied".getBytes(UTF_8));
    return Sandbox.open(fixtures(), jdkOnly(), PACKAGE + "Job", Map.of(), files);
  }

  static List<Path> fixtures() {
    return classPath().stream()
        .filter(path -> path.endsWith("test-classes") || isAvroOrItsLibrary(path))
        .toList();
  }

  static ClassLoader jdkOnly() {
    return Loaders.exposing(Probes.class.getClassLoader(), List.of());
  }

  static List<Path> classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(Path::of)
        .toList();
  }

  static boolean isAvroOrItsLibrary(Path jar) {
    return jar.getFileName().toString().matches("(avro|jackson|slf4j|commons)-.*");
  }

  static String run(Sandbox sandbox, String probe, long seed) {
    AtomicLong clock = new AtomicLong(1_600_000_000_000L + seed * 1_000_003);
    String result =
        sandbox.runTrial(
            seed,
            clock::get,
            loader -> {
              String first = call(loader, PACKAGE + probe);
              clock.addAndGet(5_000);
              sandbox.restarted(1);
              return first + RESTART + call(loader, PACKAGE + probe);
            });
    return sandbox.refusal().map(Refusal::message).orElse(result);
  }

  /** Calls the static method {@code package.Class.method}. */
  static String call(ClassLoader loader, String method) {
    int dot = method.lastIndexOf('.');
    try {
      Class<?> type = loader.loadClass(method.substring(0, dot));
      return String.valueOf(type.getMethod(method.substring(dot + 1)).invoke(null));
    } catch (InvocationTargetException e) {
      e.getCause().printStackTrace();
      return "threw " + e.getCause();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(method, e);
    }
  }
}
