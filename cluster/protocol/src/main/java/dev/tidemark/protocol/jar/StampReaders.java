package dev.tidemark.protocol.jar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.protocol.message.Jar;
import dev.tidemark.verdict.StampFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;

/** Finds code that may read a {@link BuildStamps build stamp}, for which that stamp is content. */
public final class StampReaders {
  /**
   * Apache's libraries name stamps of their own, and a pom names the files that its build makes.
   */
  private static final Pattern NO_READER = Pattern.compile("(org/apache|META-INF/maven)/.*");

  private record Stamp(String entry, String key) {
    boolean isNamedIn(String text) {
      if (entry.equals(JarFile.MANIFEST_NAME)) {
        return hasWord(text, key)
            && (text.contains("jar/Attributes") || text.contains("MANIFEST.MF"));
      }
      // A bare key such as "date" says something only beside a way to load the file by its stem.
      String file = entry.substring(entry.lastIndexOf('/') + 1);
      return hasWord(text, file)
          || (hasWord(text, key)
              && (key.contains(".")
                  || (text.contains("ResourceBundle")
                      && hasWord(text, file.replace(".properties", "")))));
    }
  }

  private final Function<String, byte[]> chunks;

  public StampReaders(Function<String, byte[]> chunks) {
    this.chunks = chunks;
  }

  /** Names a stamp in which two builds of one class path differ, and an entry that speaks of it. */
  public Optional<String> find(List<Jar> first, List<Jar> second) throws IOException {
    List<Stamp> changed = changed(first, second);
    Set<String> found = new TreeSet<>();
    for (Jar jar : changed.isEmpty() ? List.<Jar>of() : first) {
      JarEntries.forEach(
          jar,
          chunks,
          (header, packed) -> {
            String name = header.name();
            if (found.isEmpty() && !StampFiles.isOne(name) && !NO_READER.matcher(name).matches()) {
              String text = new String(start(header, packed), ISO_8859_1);
              changed.stream()
                  .filter(stamp -> stamp.isNamedIn(text))
                  .forEach(
                      stamp ->
                          found.add(
                              "%s in %s differs, and %s may read it"
                                  .formatted(stamp.key, stamp.entry, name)));
            }
          });
    }
    return found.stream().findFirst();
  }

  /** For each entry whose stamps differ between two builds of one class path, one that does. */
  public Map<String, String> changedKeys(List<Jar> first, List<Jar> second) throws IOException {
    Map<String, String> keys = new TreeMap<>();
    for (Stamp stamp : changed(first, second)) {
      keys.merge(stamp.entry, stamp.key, BinaryOperator.minBy(Comparator.naturalOrder()));
    }
    return keys;
  }

  /** Why a rebuild cannot have the verdicts of trials that read this entry. */
  public static String refusal(String pipeline, String label, String entry, String stamp) {
    return ("Commit '%s' of pipeline '%s' was first submitted with another build: %s in %s"
            + " differs, and its trials read that file. Give this one a new label with"
            + " --commit, or leave that out.")
        .formatted(label, pipeline, stamp, entry);
  }

  private List<Stamp> changed(List<Jar> first, List<Jar> second) throws IOException {
    List<Stamp> changed = new ArrayList<>();
    for (int i = 0; i < first.size(); i++) {
      if (!first.get(i).chunks().equals(second.get(i).chunks())) {
        changed.addAll(changed(stamps(first.get(i)), stamps(second.get(i))));
      }
    }
    return changed;
  }

  private static List<Stamp> changed(Map<Stamp, String> was, Map<Stamp, String> now) {
    List<Stamp> all = new ArrayList<>(was.keySet());
    all.addAll(now.keySet());
    return all.stream()
        .distinct()
        .filter(each -> !Objects.equals(was.get(each), now.get(each)))
        .toList();
  }

  private Map<Stamp, String> stamps(Jar jar) throws IOException {
    Map<Stamp, String> stamps = new HashMap<>();
    JarEntries.forEach(
        jar,
        chunks,
        (header, packed) -> {
          if (StampFiles.isOne(header.name())) {
            BuildStamps.in(header.name(), start(header, packed))
                .forEach((key, value) -> stamps.put(new Stamp(header.name(), key), value));
          }
        });
    return stamps;
  }

  /** A class has its names and strings at its start. */
  private static byte[] start(EntryHeader header, InputStream packed) throws IOException {
    Inflater inflater = new Inflater(true);
    try {
      return (header.method() == ZipEntry.STORED
              ? packed
              : new InflaterInputStream(packed, inflater))
          .readNBytes((int) Math.min(header.unpackedBytes(), BuildStamps.MOST_BYTES));
    } finally {
      inflater.end();
    }
  }

  private static boolean hasWord(String text, String word) {
    for (int at = text.indexOf(word); at >= 0; at = text.indexOf(word, at + 1)) {
      if (!isInWord(text, at - 1) && !isInWord(text, at + word.length())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isInWord(String text, int at) {
    return at >= 0
        && at < text.length()
        && (Character.isLetter(text.charAt(at)) || "._-".indexOf(text.charAt(at)) >= 0);
  }
}
