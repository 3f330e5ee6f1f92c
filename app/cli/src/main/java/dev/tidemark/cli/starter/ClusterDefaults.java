package dev.tidemark.cli.starter;

import dev.tidemark.cli.support.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Supplies what a job's main method gets from its platform. A trial reaches no address, so any will
 * do.
 */
final class ClusterDefaults {
  /** How a runner's refusal ends, if the main method has failed. */
  static final String ADVICE = " Check pipeline.arguments and pipeline.options.";

  private static final Pattern REQUIRED = Pattern.compile("No data for required key '([^']+)'");

  private static final Pattern UNLINKED =
      Pattern.compile("link against Flink (\\d+\\.\\d+).*NoClassDefFoundError: (\\S+)");

  /**
   * Where Amazon's Managed Service for Apache Flink puts a job's settings, and their usual name in
   * a jar.
   */
  private static final String MANAGED_SETTINGS = "/etc/flink/application_properties.json";

  private static final String BUNDLED_SETTINGS = "flink-application-properties-dev.json";

  /** By the first pattern that an option's name matches. A topic gets that name itself. */
  private static final List<Map.Entry<String, String>> VALUES =
      List.of(
          Map.entry(".*(brokers?|servers?|bootstrap).*", "kafka:9092"),
          Map.entry(".*registry.*", "http://registry:8081"),
          Map.entry(".*port", "9000"),
          Map.entry(".*(url|uri|endpoint)", "http://service"),
          Map.entry(".*(path|dir|file|folder)", "file:///data/%s"),
          Map.entry(".*parallelism", "4"),
          Map.entry(".*(ms|millis|interval)", "10000"),
          Map.entry(".*(size|count|seconds|minutes|threshold|limit)", "10"),
          Map.entry("(?s).*", "%s"));

  private ClusterDefaults() {}

  /** Whether a failure says itself what was missing. After any other, an option is only a guess. */
  static boolean namesWhatItLacks(String failure) {
    return REQUIRED.matcher(failure).find() || UNLINKED.matcher(failure).find();
  }

  /** The job's own failure comes first, and then any other that it had with guessed options. */
  static String told(Deployment job, @Nullable String beforeGuesses, String last) {
    if (beforeGuesses == null || beforeGuesses.equals(last)) {
      return last;
    }
    return "%s\nWith made-up values for %s, it got another error:\n%s"
        .formatted(
            beforeGuesses,
            String.join(", ", job.guessedOptions.keySet()),
            last.substring(last.indexOf('\n') + 1).replace(ADVICE, ""));
  }

  /** False unless the main method failed for want of something that has not been tried yet. */
  static boolean supplyWhatFailed(Deployment job, JobJars jars, String failure) throws IOException {
    Matcher required = REQUIRED.matcher(failure);
    Matcher unlinked = UNLINKED.matcher(failure);
    if (required.find()) {
      return supplyOption(job, required.group(1));
    }
    if (unlinked.find()) {
      return supplyLibrary(job, unlinked.group(1), unlinked.group(2));
    }
    // It may have caught the exception, and printed its usage.
    String main = Objects.requireNonNull(job.entryPoint);
    return new CodeHints(jars, main, List.of(main))
        .requiredOptions.stream()
            .anyMatch(name -> !job.arguments.contains("--" + name) && supplyOption(job, name));
  }

  /** The spec gets a copy beside it, so that it holds wherever Tidemark is installed. */
  private static boolean supplyLibrary(Deployment job, String release, String missing)
      throws IOException {
    String library =
        missing.contains("log4j")
            ? "logging"
            : missing.contains("kafka") ? release + "/connectors/kafka" : null;
    Path folder = library == null ? null : Installation.home().resolve("flink").resolve(library);
    if (folder == null || !Files.isDirectory(folder)) {
      return false;
    }
    int before = job.jars.size();
    try (Stream<Path> jars = Files.list(folder)) {
      for (Path jar : jars.sorted().toList()) {
        Path copy =
            Files.createDirectories(job.folder.resolve("cluster-lib")).resolve(jar.getFileName());
        if (!job.jars.contains(copy)) {
          job.jars.add(Files.exists(copy) ? copy : Files.copy(jar, copy));
        }
      }
    }
    return job.jars.size() > before;
  }

  private static boolean supplyOption(Deployment job, String name) {
    String value =
        VALUES.stream()
            .filter(each -> name.matches("(?i)" + each.getKey()))
            .findFirst()
            .orElseThrow()
            .getValue();
    return job.guessedOptions.put(name, value.formatted(name)) == null;
  }

  static void supplyFiles(Deployment job, JobJars jars) throws IOException {
    Optional<byte[]> bundled = jars.file(BUNDLED_SETTINGS);
    Path file = job.folder.resolve(BUNDLED_SETTINGS);
    if (bundled.isPresent()
        && job.files.putIfAbsent(MANAGED_SETTINGS, file) == null
        && Files.notExists(file)) {
      Files.write(file, bundled.get());
    }
  }
}
