package dev.tidemark.cli.support;

import java.util.Objects;

/** Chooses what is logged to standard error. It must be called before any logger exists. */
public final class Logging {
  private static final String PREFIX = "org.slf4j.simpleLogger.";

  private Logging() {}

  /** Commands report through their output, and log only a worker's trouble with its machine. */
  public static void forCommand() {
    configure("off", "off");
    System.getProperties().putIfAbsent(PREFIX + "log.dev.tidemark.worker.SlotLoop", "warn");
  }

  public static void forNode() {
    configure("warn", "info");
  }

  private static void configure(String libraries, String own) {
    String asked = System.getenv("TIDEMARK_LOG");
    System.setProperty(PREFIX + "defaultLogLevel", Objects.requireNonNullElse(asked, libraries));
    System.setProperty(PREFIX + "log.dev.tidemark", Objects.requireNonNullElse(asked, own));
    // It would write hundreds of lines for each heartbeat.
    System.getProperties().putIfAbsent(PREFIX + "log.org.eclipse.jetty", libraries);
    System.setProperty(PREFIX + "showDateTime", "true");
    System.setProperty(PREFIX + "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.setProperty(PREFIX + "showShortLogName", "true");
  }
}
