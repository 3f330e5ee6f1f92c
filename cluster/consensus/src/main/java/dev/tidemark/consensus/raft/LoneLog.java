package dev.tidemark.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.consensus.snapshot.DamageException;
import dev.tidemark.consensus.snapshot.Durable;
import dev.tidemark.consensus.snapshot.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The last command that a group of one has acknowledged. A log that has lost its end still looks
 * whole, and there is no other member to say otherwise, so that index is kept outside it.
 *
 * <p>The number has a fixed width and is overwritten in place, which a disk does whole or not at
 * all. One without leading zeros is of a release that noted only one index in each segment.
 */
final class LoneLog {

  private final Path file;
  private long reached = -1;
  private boolean exact;

  LoneLog(Path file) throws IOException {
    this.file = file;
    if (Files.exists(file)) {
      String text = new String(Files.readAllBytes(file), UTF_8);
      try {
        reached = Long.parseLong(text);
      } catch (NumberFormatException e) {
        throw new DamageException(file, "it does not hold a number");
      }
      exact = text.startsWith("00");
    }
  }

  /** No entry after this one was acknowledged; empty if that is not known. */
  OptionalLong lastNeeded(@Nullable Snapshot latest) {
    return exact ? OptionalLong.of(due(latest)) : OptionalLong.empty();
  }

  /** Such a node takes its own snapshots, but for a restored one, which is in term 0. */
  private long due(@Nullable Snapshot latest) {
    return latest == null || latest.position().term() == 0
        ? reached
        : Math.max(reached, latest.position().index());
  }

  void requireWhole(Path segments, long lastIndex, @Nullable Snapshot latest)
      throws DamageException {
    if (lastIndex < due(latest)) {
      throw new DamageException(
          segments,
          "a segment is gone or cut, since %s or a snapshot knows of entry %d"
              .formatted(file, due(latest)));
    }
  }

  void reached(long index) throws IOException {
    if (index <= reached) {
      return;
    }
    byte[] text = String.format(Locale.ROOT, "%020d", index).getBytes(UTF_8);
    if (exact) {
      Durable.overwriteSector(file, text);
    } else {
      Durable.write(file, text);
    }
    reached = index;
    exact = true;
  }

  /** An earlier release may have acknowledged all that its log holds. */
  void takeOver(long lastIndex) throws IOException {
    if (!exact) {
      reached(lastIndex);
    }
  }
}
