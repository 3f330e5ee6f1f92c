package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.message.Jar;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Narrows two jars down to where they differ, without reading the rest again. A block is a row of
 * chunks that holds whole entries, and is nearly always one chunk. A block that both jars have
 * holds the same entries in both.
 */
final class ChunkBlocks {
  private static final int MOST_REMEMBERED = 50_000;

  /** What each jar has between the same two common blocks, as if that were a jar. */
  record Stretch(Jar first, Jar second) {}

  /** A chunk that begins with the last so many bytes of an entry. */
  private record Start(String sha256, long owedBytes) {}

  private final Function<String, byte[]> chunks;

  /** To the bytes of the chunk's last entry that lie beyond it. */
  private final Map<Start, Long> owedAfter = new ConcurrentHashMap<>();

  ChunkBlocks(Function<String, byte[]> chunks) {
    this.chunks = chunks;
  }

  List<Stretch> differing(Jar first, Jar second) throws IOException {
    List<List<Jar.Chunk>> was = blocksOf(first);
    List<List<Jar.Chunk>> now = blocksOf(second);
    List<Stretch> stretches = new ArrayList<>();
    int wasFrom = 0;
    int nowFrom = 0;
    for (int at = 0; at <= was.size(); at++) {
      List<List<Jar.Chunk>> rest = now.subList(nowFrom, now.size());
      int skipped = at == was.size() ? rest.size() : rest.indexOf(was.get(at));
      if (skipped >= 0) {
        if (at > wasFrom || skipped > 0) {
          stretches.add(
              new Stretch(
                  part(first, was.subList(wasFrom, at)), part(second, rest.subList(0, skipped))));
        }
        wasFrom = at + 1;
        nowFrom += skipped + 1;
      }
    }
    return stretches;
  }

  private static Jar part(Jar jar, List<List<Jar.Chunk>> blocks) {
    return new Jar(jar.name(), "", 0, blocks.stream().flatMap(List::stream).toList());
  }

  private List<List<Jar.Chunk>> blocksOf(Jar jar) throws IOException {
    List<List<Jar.Chunk>> blocks = new ArrayList<>();
    List<Jar.Chunk> all = jar.chunks();
    long owedBytes = 0;
    int from = 0;
    try {
      for (int at = 0; at < all.size(); at++) {
        owedBytes = owedAfter(all.get(at), owedBytes);
        if (owedBytes == 0) {
          blocks.add(all.subList(from, at + 1));
          from = at + 1;
        }
      }
    } catch (EOFException cutInAHeader) {
      // Only another client than ours cuts a jar there. The rest is then one block.
    }
    if (from < all.size()) {
      blocks.add(all.subList(from, all.size()));
    }
    return blocks;
  }

  private long owedAfter(Jar.Chunk chunk, long owedBytes) throws IOException {
    Start start = new Start(chunk.sha256(), owedBytes);
    Long known = owedAfter.get(start);
    if (known != null) {
      return known;
    }
    var in = new ByteArrayInputStream(chunks.apply(chunk.sha256()));
    long owed = owedBytes - in.skip(owedBytes);
    while (in.available() > 0) {
      EntryHeader header = EntryHeader.read(new DataInputStream(in));
      owed = header == null ? 0 : header.packedBytes() - in.skip(header.packedBytes());
    }
    if (owedAfter.size() >= MOST_REMEMBERED) {
      owedAfter.clear();
    }
    owedAfter.put(start, owed);
    return owed;
  }
}
