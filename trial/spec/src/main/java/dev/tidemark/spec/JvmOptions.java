package dev.tidemark.spec;

import dev.tidemark.verdict.BadInputException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a spec says of its JVMs, read as a JVM on Linux would: a property beats a variable. */
public record JvmOptions(Map<String, String> properties, Map<String, String> variables) {
  /** In both lists, a later one wins. */
  private static final List<String> VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "JVM_ARGS", "FLINK_ENV_JAVA_OPTS");

  private static final List<String> SETTINGS =
      List.of(
          "env.java.default-opts.all",
          "env.java.opts",
          "env.java.opts.all",
          "env.java.default-opts.taskmanager",
          "env.java.opts.taskmanager");

  private static final String TASK_MANAGERS_VARIABLE = "containerized.taskmanager.env.";
  private static final Pattern PROPERTY =
      Pattern.compile("(?<!\\S)-D([^\\s=]+)(?:=(?:\"([^\"]*)\"|'([^']*)'|(\\S*)))?");
  private static final Pattern ENCODING = Pattern.compile("\\.([^@]+)");
  private static final Pattern POSIX_LOCALE = Pattern.compile("([a-z]{2,3})(?:_([A-Z]{2}))?\\b");

  public static JvmOptions of(PipelineSpec pipeline) {
    return of(pipeline.configuration(), pipeline.environment());
  }

  public static JvmOptions of(Map<String, String> settings, Map<String, String> environment) {
    Map<String, String> variables = new HashMap<>(environment);
    settings.forEach(
        (key, value) -> {
          if (key.startsWith(TASK_MANAGERS_VARIABLE)) {
            variables.put(key.substring(TASK_MANAGERS_VARIABLE.length()), value);
          }
        });
    Map<String, String> properties = new HashMap<>();
    VARIABLES.forEach(name -> read(variables.getOrDefault(name, ""), properties));
    SETTINGS.forEach(key -> read(settings.getOrDefault(key, ""), properties));
    return new JvmOptions(properties, variables);
  }

  private static void read(String options, Map<String, String> properties) {
    for (Matcher found = PROPERTY.matcher(options); found.find(); ) {
      properties.put(
          found.group(1), firstSet(found.group(2), found.group(3), found.group(4)).orElse(""));
    }
  }

  public Optional<TimeZone> zone() {
    return firstSet(properties.get("user.timezone"), variables.get("TZ"))
        .map(JvmOptions::zoneNamed);
  }

  private static TimeZone zoneNamed(String name) {
    String id = name.replaceFirst("^:", "").replaceFirst("^(.*/zoneinfo/)?(posix/)?", "");
    TimeZone zone = TimeZone.getTimeZone(id);
    // Java answers GMT to a name that it does not know.
    if (zone.getID().equals("GMT") && !id.equals("GMT")) {
      throw new BadInputException(
          "The pipeline's time zone, '%s', is not one that Java knows. Use a name such as Europe/London."
              .formatted(name));
    }
    return zone;
  }

  public Optional<Locale> locale() {
    Optional<Locale> ofSystem = systemLocale().map(JvmOptions::posixLocale);
    if (!properties.containsKey("user.language") && !properties.containsKey("user.country")) {
      return ofSystem;
    }
    Locale base = ofSystem.orElse(Locale.US);
    return Optional.of(
        localeOf(
            properties.getOrDefault("user.language", base.getLanguage()),
            properties.getOrDefault("user.country", base.getCountry())));
  }

  /** A locale that names no encoding, such as C or de_DE, is taken for the narrowest. */
  public Optional<Charset> charset() {
    return firstSet(properties.get("file.encoding"))
        .filter(name -> !name.equals("COMPAT"))
        .or(() -> systemLocale().map(JvmOptions::encodingOf))
        .map(JvmOptions::charsetNamed);
  }

  private Optional<String> systemLocale() {
    return firstSet(variables.get("LC_ALL"), variables.get("LC_CTYPE"), variables.get("LANG"));
  }

  private static String encodingOf(String locale) {
    Matcher encoding = ENCODING.matcher(locale);
    return encoding.find() ? encoding.group(1) : "US-ASCII";
  }

  private static Charset charsetNamed(String name) {
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException unknown) {
      throw new BadInputException(
          "The pipeline's charset, '%s', is not one that Java knows. Use a name such as UTF-8."
              .formatted(name),
          unknown);
    }
  }

  /** C and POSIX name no language, and Java then takes English. */
  private static Locale posixLocale(String name) {
    Matcher parts = POSIX_LOCALE.matcher(name);
    return parts.lookingAt()
        ? localeOf(parts.group(1), firstSet(parts.group(2)).orElse(""))
        : Locale.US;
  }

  private static Locale localeOf(String language, String country) {
    return Locale.forLanguageTag(country.isEmpty() ? language : language + "-" + country);
  }

  private static Optional<String> firstSet(@Nullable String... values) {
    return Stream.of(values).filter(value -> value != null && !value.isEmpty()).findFirst();
  }
}
