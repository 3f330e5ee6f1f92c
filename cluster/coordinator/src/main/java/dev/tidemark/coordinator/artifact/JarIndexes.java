package dev.tidemark.coordinator.artifact;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.jar.JarIndex;
import dev.tidemark.protocol.message.CommitIndex;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of the jars that were last submitted or asked for. They are made from the chunks and
 * never stored, so any leader can give that of any commit, and no submitter can forge one.
 */
public final class JarIndexes {
  private static final long BUDGET_BYTES = 64L << 20;
  private static final int MOST_JARS = 4_096;

  private final Map<Jar, Cached> byLastUse = new LinkedHashMap<>(16, 0.75f, true);

  /** The whole fleet asks at once, and all but one wait. */
  private static final class Cached {
    volatile @Nullable JarIndex index;

    synchronized JarIndex get(Jar jar, Function<String, byte[]> chunks, boolean unpack) {
      JarIndex known = index;
      if (known == null || (unpack && known.content() == null)) {
        try {
          known = JarIndex.of(jar, chunks, unpack);
        } catch (IOException e) {
          throw new BadInputException(jar.name() + " cannot be read: " + e.getMessage(), e);
        }

        index = known;
      }
      return known;
    }

    Map<String, byte[]> parts() {
      JarIndex known = index;
      return known == null ? Map.of() : known.parts();
    }
  }

  /**
   * The jar with the digest that its content has, whatever was claimed. Throws BadInputException
   * unless its chunks are a whole jar.
   */
  public Jar checked(Jar jar, String harness, Function<String, byte[]> chunks) {
    return new Jar(
        jar.name(),
        requireNonNull(cached(jar).get(jar, chunks, true).content()).forHarness(harness),
        jar.unpackedBytes(),
        jar.chunks());
  }

  /** Of a saved commit's jars. */
  public CommitIndex of(List<Jar> jars, Function<String, byte[]> chunks) {
    return new CommitIndex(
        jars.stream().map(jar -> cached(jar).get(jar, chunks, false).listing()).toList());
  }

  public synchronized byte @Nullable [] part(String sha256) {
    for (Cached each : byLastUse.values()) {
      byte[] part = each.parts().get(sha256);
      if (part != null) {
        return part;
      }
    }
    return null;
  }

  public synchronized List<Jar> jarsWithPart(String sha256) {
    return byLastUse.entrySet().stream()
        .filter(each -> each.getValue().parts().containsKey(sha256))
        .map(Map.Entry::getKey)
        .toList();
  }

  private synchronized Cached cached(Jar claimed) {
    Jar jar = new Jar(claimed.name(), "", claimed.unpackedBytes(), claimed.chunks());
    if (!byLastUse.containsKey(jar)) {
      long bytes = byLastUse.values().stream().mapToLong(JarIndexes::size).sum();
      for (Iterator<Cached> oldest = byLastUse.values().iterator();
          oldest.hasNext() && (bytes > BUDGET_BYTES || byLastUse.size() >= MOST_JARS); ) {
        bytes -= size(oldest.next());
        oldest.remove();
      }
    }
    return byLastUse.computeIfAbsent(jar, key -> new Cached());
  }

  private static long size(Cached cached) {
    return cached.parts().values().stream().mapToLong(part -> part.length).sum();
  }
}
