package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.rewrite.Plans;
import dev.tidemark.determinism.runtime.Control;
import java.security.Security;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * System properties and the environment, as a pipeline sees them: a fixed set, the same on every
 * machine, plus what the pipeline has set since its simulated process started.
 */
public final class Settings {
  private static final String FIXED =
      """
      file.separator=/
      java.class.path=
      java.class.version=61.0
      java.home=/opt/java
      java.io.tmpdir=/tmp
      java.runtime.name=OpenJDK Runtime Environment
      java.runtime.version=17
      java.specification.version=17
      java.vendor=Tidemark
      java.version=17.0.0
      java.vm.name=OpenJDK 64-Bit Server VM
      java.vm.vendor=Tidemark
      java.vm.version=17.0.0
      os.arch=amd64
      os.name=Linux
      os.version=6.0
      path.separator=:
      sun.arch.data.model=64
      user.dir=/
      user.home=/
      user.name=tidemark
      """;

  private static final List<String[]> FIXED_PAIRS =
      FIXED.lines().map(line -> line.split("=", 2)).toList();

  private static final Properties securityProperties = new Properties();
  private static @Nullable Properties simulated;
  private static boolean changed;

  private static volatile Map<String, String> environment = Map.of();
  private static volatile Map<String, String> ofMachine = Map.of();

  private Settings() {}

  /** Sets all the variables, and the further properties, that the pipeline sees from now on. */
  public static void supply(Map<String, String> variables, Map<String, String> properties) {
    Properties running = simulated;
    if (running != null && !ofMachine.equals(properties)) {
      ofMachine.keySet().forEach(running::remove);
      running.putAll(properties);
    }
    ofMachine = properties;
    environment = Collections.unmodifiableMap(new LinkedHashMap<>(variables));
  }

  /** Forgets what the pipeline has set. */
  public static void reset() {
    simulated = null;
    changed = false;
    securityProperties.clear();
  }

  public static @Nullable String getSecurityProperty(String key) {
    return securityProperties.getProperty(key, Security.getProperty(key));
  }

  /** The JDK never sees it, as it reads most of them only once in its life. */
  public static void setSecurityProperty(String key, String value) {
    if (Control.isControlled()) {
      securityProperties.setProperty(key, value);
    } else {
      Security.setProperty(key, value);
    }
  }

  public static Properties getProperties() {
    if (!Control.isControlled()) {
      return System.getProperties();
    }
    if (changed && isLoggingAsking()) {
      return atStart();
    }
    Properties properties = simulated;
    if (properties == null) {
      properties = atStart();
      simulated = properties;
    }
    return properties;
  }

  private static Properties atStart() {
    Properties properties = new Properties();
    for (String[] pair : FIXED_PAIRS) {
      properties.setProperty(pair[0], pair[1]);
    }
    properties.setProperty("line.separator", "\n");
    properties.putAll(ofMachine);
    return properties;
  }

  /** Logging keeps what it reads for later trials, so it must not read what only this one set. */
  private static boolean isLoggingAsking() {
    Control.suspend();
    try {
      return StackWalker.getInstance()
          .walk(
              frames ->
                  frames
                      .map(StackWalker.StackFrame::getClassName)
                      .filter(name -> !name.equals(Settings.class.getName()))
                      .findFirst()
                      .filter(Plans::isLogging)
                      .isPresent());
    } finally {
      Control.resume();
    }
  }

  public static void setProperties(@Nullable Properties properties) {
    if (Control.isControlled()) {
      simulated = properties;
    } else {
      System.setProperties(properties);
    }
  }

  public static @Nullable String getProperty(String key) {
    return getProperties().getProperty(key);
  }

  public static @Nullable String getProperty(String key, @Nullable String fallback) {
    return getProperties().getProperty(key, fallback);
  }

  public static @Nullable String setProperty(String key, String value) {
    changed |= Control.isControlled();
    return (String) getProperties().setProperty(key, value);
  }

  public static @Nullable String clearProperty(String key) {
    return (String) getProperties().remove(key);
  }

  public static boolean getBoolean(String key) {
    return Boolean.parseBoolean(getProperty(key));
  }

  public static @Nullable Integer getInteger(String key) {
    return getInteger(key, null);
  }

  public static @Nullable Integer getInteger(String key, int fallback) {
    return getInteger(key, Integer.valueOf(fallback));
  }

  public static @Nullable Integer getInteger(String key, @Nullable Integer fallback) {
    try {
      return Integer.decode(getProperties().getProperty(key, ""));
    } catch (NumberFormatException e) {
      return fallback;
    }
  }

  public static @Nullable Long getLong(String key) {
    return getLong(key, null);
  }

  public static @Nullable Long getLong(String key, long fallback) {
    return getLong(key, Long.valueOf(fallback));
  }

  public static @Nullable Long getLong(String key, @Nullable Long fallback) {
    try {
      return Long.decode(getProperties().getProperty(key, ""));
    } catch (NumberFormatException e) {
      return fallback;
    }
  }

  public static Map<String, String> getenv() {
    return Control.isControlled() ? environment : System.getenv();
  }

  public static @Nullable String getenv(String name) {
    return getenv().get(name);
  }
}
