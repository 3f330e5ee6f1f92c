package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.message.Jar;
import dev.tidemark.verdict.BadInputException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;

/** Finds how two jars differ, other than in how they were packed. */
public final class JarComparison {
  private static final int NAMED = 3;
  private static final int MOST_CONTENT_BYTES = 8 << 20;

  private final Function<String, byte[]> chunks;

  public JarComparison(Function<String, byte[]> chunks) {
    this.chunks = chunks;
  }

  /** What has become of an entry. */
  enum Change {
    NEW("is new"),
    DIFFERS("differs"),
    GONE("is gone");

    private final String words;

    Change(String words) {
      this.words = words;
    }
  }

  /** Empty if they hold the same. Otherwise it names the first few entries that differ. */
  public Optional<String> difference(Jar first, Jar second) throws IOException {
    List<String> all = new ArrayList<>();
    changes(first, second).forEach((name, change) -> all.add(name + " " + change.words));
    return all.isEmpty() ? Optional.empty() : Optional.of(firstFew(all));
  }

  /** By name. A name that the second jar has more or less often is new or gone. */
  SortedMap<String, Change> changes(Jar first, Jar second) throws IOException {
    // Nearly all entries are packed alike, and need no unpacking.
    Set<String> suspects =
        differing(digests(first, name -> true, false), digests(second, name -> true, false));
    Map<String, String> was = digests(first, suspects::contains, true);
    Map<String, String> now = digests(second, suspects::contains, true);
    SortedMap<String, Change> changes = new TreeMap<>();
    for (String name : differing(was, now)) {
      int added = now.getOrDefault(name, "").length() - was.getOrDefault(name, "").length();
      changes.put(name, added == 0 ? Change.DIFFERS : added > 0 ? Change.NEW : Change.GONE);
    }
    return changes;
  }

  /** What each entry of this name holds. It is for small ones, and leaves a large one out. */
  List<byte[]> contents(Jar jar, String name) throws IOException {
    List<byte[]> found = new ArrayList<>();
    JarEntries.forEach(
        jar,
        chunks,
        (header, packed) -> {
          if (header.name().equals(name) && header.unpackedBytes() <= MOST_CONTENT_BYTES) {
            found.add(UnstampedEntries.unpack(header, ByteBuffer.wrap(packed.readAllBytes())));
          }
        });
    return found;
  }

  static String firstFew(List<String> all) {
    String named = all.stream().limit(NAMED).collect(Collectors.joining(", "));
    return all.size() > NAMED ? named + ", and " + (all.size() - NAMED) + " more" : named;
  }

  /** Whether the second has every entry of the first, whole or longer. */
  public boolean isPartOf(Jar first, Jar second) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    JarEntries.forEach(
        first, chunks, (header, packed) -> sizes.put(header.name(), header.unpackedBytes()));
    JarEntries.forEach(
        second,
        chunks,
        (header, packed) ->
            sizes.computeIfPresent(
                header.name(), (name, size) -> size <= header.unpackedBytes() ? null : size));
    return sizes.isEmpty();
  }

  private static Set<String> differing(Map<String, String> one, Map<String, String> other) {
    return Stream.concat(one.keySet().stream(), other.keySet().stream())
        .filter(name -> !Objects.equals(one.get(name), other.get(name)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Map<String, String> digests(Jar jar, Predicate<String> wanted, boolean unpack)
      throws IOException {
    Map<String, String> digests = new HashMap<>();
    JarEntries.forEach(
        jar,
        chunks,
        (header, packed) -> {
          if (wanted.test(header.name())) {
            String digest =
                unpack
                    ? ofContent(jar, header, packed)
                    : header.method() + of(packed, Long.MAX_VALUE);
            digests.merge(header.name(), digest, String::concat);
          }
        });
    return digests;
  }

  private static String ofContent(Jar jar, EntryHeader header, InputStream packed)
      throws IOException {
    Inflater inflater = new Inflater(true);
    try {
      InputStream content =
          header.method() == ZipEntry.STORED ? packed : new InflaterInputStream(packed, inflater);
      return of(content, header.unpackedBytes() + 1);
    } catch (ZipException | EOFException e) {
      throw new BadInputException(
          jar.name() + " is damaged: " + header.name() + " cannot be unpacked", e);
    } finally {
      inflater.end();
    }
  }

  private static String of(InputStream in, long mostBytes) throws IOException {
    MessageDigest digest = Digests.start();
    byte[] buffer = new byte[4 << 10];
    long bytes = 0;
    for (int count; bytes < mostBytes && (count = in.read(buffer)) >= 0; bytes += count) {
      digest.update(buffer, 0, count);
    }
    return Digests.hex(digest);
  }
}
