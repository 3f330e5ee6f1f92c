package dev.tidemark.verdict;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Properties;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Takes out of a jar's entries what build tools write about the build itself: when, where and by
 * whom. The client does so before it hashes and uploads a jar, and a trial does so to whatever it
 * reads. Doing it twice changes nothing, so a trial sees the same bytes in the user's jar as in the
 * cluster's.
 *
 * <p>The patterns decide only which rebuilds are one commit. A stamp that they miss is content, and
 * a job that asks for something that they took is refused.
 *
 * @param kept the entries that are left as they are, from {@code pipeline.keep}
 */
public record BuildStamps(Set<String> kept) {
  /** A larger entry is left as it is. */
  public static final int MOST_BYTES = 1 << 20;

  /** Stands for a removed file, so that a job which opens it is not told that it is absent. */
  private static final byte[] REMOVED = "# Tidemark took these stamps out.\n".getBytes(ISO_8859_1);

  private static final Pattern FILE =
      Pattern.compile("(.*/)?(git|build|build-info|version)\\.properties");
  private static final Pattern KEY =
      Pattern.compile(
          "(?i)git\\..*|(.*\\.)?buil[dt][._-]?(time|date|timestamp|by|user|host|number)|timestamp|date");
  private static final Pattern MANIFEST_LINE =
      Pattern.compile(
          "(?i)(implementation-|jenkins-|hudson-)?buil[dt]-?(time|date|timestamp|date-utc|by|user|host|os|number|id|job|url|jdk|jdk-spec|java-version)"
              + "|bnd-lastmodified|created-by|(scm|git)-.*|implementation-build|branch");

  /** As {@link Properties#store} writes it. */
  private static final Pattern DATE_COMMENT =
      Pattern.compile("#\\w{3} \\w{3} \\d\\d \\d\\d:\\d\\d:\\d\\d \\S+ \\d{4}\\s*");

  private static final Pattern LINE = Pattern.compile("[^\\n]*+\\n?");

  public boolean mayChange(String entry) {
    return (entry.equals(JarFile.MANIFEST_NAME) || entry.endsWith(".properties"))
        && !kept.contains(entry);
  }

  /** The entry as trials see it. */
  public byte[] without(String entry, byte[] content) {
    if (!mayChange(entry) || content.length > MOST_BYTES) {
      return content;
    }
    if (FILE.matcher(entry).matches() && hasAStamp(content)) {
      return REMOVED.clone();
    }
    // This charset gives back every byte as it was.
    String text = new String(content, ISO_8859_1);
    if (text.replace("\r\n", "").contains("\r")) {
      // No build tool ends its lines so, and removing one could join the ends of two others.
      return content;
    }
    return (entry.equals(JarFile.MANIFEST_NAME)
            ? withoutLines(text)
            : withoutComments(text, entry.endsWith("/pom.properties")))
        .getBytes(ISO_8859_1);
  }

  public static boolean isRemoved(byte[] content) {
    return Arrays.equals(content, REMOVED);
  }

  /** Whether a manifest's line of this name is taken out. */
  public boolean hidesLine(String name) {
    return mayChange(JarFile.MANIFEST_NAME) && MANIFEST_LINE.matcher(name).matches();
  }

  /** Libraries have files of the same names, which hold only their version and which they read. */
  private static boolean hasAStamp(byte[] content) {
    Properties properties = new Properties();
    try {
      properties.load(new ByteArrayInputStream(content));
    } catch (IOException | IllegalArgumentException malformed) {
      return false;
    }
    return properties.stringPropertyNames().stream().anyMatch(KEY.asMatchPredicate());
  }

  /** The main section ends at an empty line, and a line that begins with a space continues one. */
  private String withoutLines(String manifest) {
    StringBuilder rest = new StringBuilder();
    Matcher lines = LINE.matcher(manifest);
    boolean hidden = false;
    while (lines.find() && !lines.group().isEmpty() && !lines.group().matches("\\r?\\n")) {
      String line = lines.group();
      if (!line.startsWith(" ")) {
        hidden = hidesLine(line.substring(0, Math.max(0, line.indexOf(':'))));
      }
      rest.append(hidden ? "" : line);
    }
    return rest + manifest.substring(lines.start());
  }

  /**
   * Looks only at the comments before the first key, which cannot be part of a value.
   *
   * @param all whether the others go with the date, since they name the build tool's version
   */
  private static String withoutComments(String properties, boolean all) {
    StringBuilder rest = new StringBuilder();
    Matcher lines = LINE.matcher(properties);
    while (lines.find() && lines.group().startsWith("#")) {
      rest.append(all || DATE_COMMENT.matcher(lines.group()).matches() ? "" : lines.group());
    }
    return rest + properties.substring(lines.start());
  }
}
