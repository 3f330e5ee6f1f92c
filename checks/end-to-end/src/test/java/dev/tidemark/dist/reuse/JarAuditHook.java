package dev.tidemark.dist.reuse;

import dev.tidemark.determinism.runtime.Control;
import java.io.FileNotFoundException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.zip.ZipFile;

/** What {@link JarAudit} has the JDK call. It uses nothing that would load a class from a jar. */
public final class JarAuditHook {
  private static final String WATCHED = System.getProperty("audit.watched");
  private static final PrintStream LOG;

  static {
    try {
      LOG = new PrintStream(System.getProperty("audit.log"));
    } catch (FileNotFoundException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JarAuditHook() {}

  /** A method that takes no argument passes its receiver twice. */
  public static void used(String method, Object receiver, Object argument) {
    String file = receiver instanceof ZipFile zip ? zip.getName() : String.valueOf(argument);
    if (!file.startsWith(WATCHED)) {
      return;
    }
    Control.suspend();
    try {
      Object entry = receiver instanceof ZipFile && argument != receiver ? argument : "";
      StackTraceElement[] stack = new Throwable().getStackTrace();
      int caller = 1;
      while (stack[caller].getModuleName() != null
          || stack[caller].getClassName().endsWith(".PartialJars")) {
        caller++;
      }
      LOG.println(String.join("\t", method, entry.toString(), stack[caller].getClassName()));
    } finally {
      Control.resume();
    }
  }
}
