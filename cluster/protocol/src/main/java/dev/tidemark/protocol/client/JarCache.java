package dev.tidemark.protocol.client;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.jar.ChunkStore;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.jar.ReleaseArchive;
import dev.tidemark.protocol.jar.SparseJar;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.CommitIndex;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.protocol.security.SecretFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns commits into jars on the local disk, fetching only the chunks that are not there yet. Safe
 * for many threads. One process owns the folder.
 *
 * <p>Jars are assembled afresh by each process, from chunks that are checked as they are read, so
 * nothing that a crash left half-written is ever loaded. Past its budget the cache drops the least
 * recently used files, but never a jar that is held.
 */
public final class JarCache implements AutoCloseable {
  private static final long BUDGET_BYTES = 4L << 30;

  private final ClusterClient client;
  private final Path jarFolder;
  private final ChunkStore chunks;
  private final ChunkFetcher fetcher;
  private final AtomicLong filesMade = new AtomicLong();

  /** In order of last use. Guarded by this. */
  private final Map<String, Assembled> assembled = new LinkedHashMap<>(16, 0.75f, true);

  private static final class Assembled {
    final Jar jar;
    int holders;
    volatile Path path;
    volatile String lastCommit = "";

    /** Null until the file may be read. */
    volatile @Nullable SparseJar file;

    /** Set under this object's lock. */
    volatile boolean whole;

    Assembled(Jar jar, Path path) {
      this.jar = jar;
      this.path = path;
    }
  }

  private JarCache(Path folder, ClusterClient client, @Nullable String worker, int port)
      throws IOException {
    this.client = client;
    jarFolder = folder.resolve("jars");
    Folders.delete(jarFolder);
    SecretFiles.createFolder(jarFolder);
    chunks = new ChunkStore(SecretFiles.createFolder(folder.resolve("chunks")), false);
    fetcher = new ChunkFetcher(client, chunks, worker, port);
  }

  /** For a replay: fetches from the coordinators, and serves nobody. */
  public static JarCache forClient(Path folder, ClusterClient client) throws IOException {
    return new JarCache(folder, client, null, 0);
  }

  /**
   * For a worker: fetches from other workers where it can, and serves them over mutual TLS. It
   * listens on loopback only if every coordinator does.
   *
   * @param port 0 for any free one
   */
  public static JarCache forWorker(Path folder, ClusterClient client, String worker, int port)
      throws IOException {
    return new JarCache(folder, client, worker, port);
  }

  public Path jarFolder() {
    return jarFolder;
  }

  /**
   * Warms up a worker's code for fetching, on any jar. It gives way to the first real fetch.
   *
   * @return the bytes that it moved
   */
  public long rehearse(Path sample) throws IOException {
    return FetchWarmUp.hold(client.file(), sample, jarFolder.resolve("rehearsal"), this::isUnused);
  }

  private synchronized boolean isUnused() {
    return assembled.isEmpty();
  }

  /** The commit's jars, in order. They stay on the disk until {@link #release}. */
  public List<Path> fetch(Commit commit) throws IOException {
    return hold(commit.jars(), this::makeWhole);
  }

  /** As {@link #fetch}, but an entry is a hole until {@link #fill} has been called for it. */
  public List<Path> fetchSparse(Commit commit) throws IOException {
    return hold(
        commit.jars(),
        jars -> {
          try {
            makeSparse(jars, commit.id());
          } catch (ApiException e) {
            // A new leader may not yet have the parts of the last one's index.
            if (e.code() != ApiError.Code.NOT_FOUND) {
              throw e;
            }
            makeWhole(jars);
          }
        });
  }

  /** Brings in chunks that a commit is expected to need. */
  public void prefetch(List<String> digests) {
    fetcher.fetch(digests);
  }

  /** Makes an entry of a held jar readable. */
  public void fill(Path jar, String entry) throws IOException {
    SparseJar file = find(jar);
    if (file == null) {
      throw new IOException(jar + " is damaged, or is no longer kept");
    }
    try {
      file.fill(entry);
    } catch (RuntimeException e) {
      throw new IOException("cannot fetch " + entry + ": " + e.getMessage(), e);
    }
  }

  /** Writes a held jar's list of entries again if it is damaged or gone. Ignores other jars. */
  public void mend(Path jar) throws IOException {
    SparseJar file = find(jar);
    try {
      if (file != null) {
        file.mend();
      }
    } catch (RuntimeException e) {
      throw new IOException("cannot mend " + jar + ": " + e.getMessage(), e);
    }
  }

  private synchronized @Nullable SparseJar find(Path jar) {
    for (Assembled each : assembled.values()) {
      SparseJar file = each.file;
      if (file != null && each.path.toAbsolutePath().normalize().equals(jar.normalize())) {
        return file;
      }
    }
    return null;
  }

  /** Puts a kept release in a folder of the caller's, and returns its launcher. */
  public Path unpack(KeptHarness harness, Path folder) throws IOException {
    fetcher.fetch(Jar.digests(List.of(harness.archive())));
    // Never kept: an older release does not check its jars, and chunks are checked on every read.
    Path file = Files.createDirectories(jarFolder).resolve(filesMade.incrementAndGet() + ".zip");
    try {
      SparseJar.whole(harness.archive(), fetcher::read, file);
      return ReleaseArchive.unpack(file, folder);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private interface Maker {
    void make(List<Assembled> jars) throws IOException;
  }

  private List<Path> hold(List<Jar> wanted, Maker maker) throws IOException {
    List<Assembled> jars = wanted.stream().map(this::hold).toList();
    boolean made = false;
    try {
      maker.make(jars);
      trim();
      made = true;
      return jars.stream().map(each -> each.path).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      if (!made) {
        release(wanted);
      }
    }
  }

  private void makeSparse(List<Assembled> jars, String commit) throws IOException {
    CommitIndex index = client.index(commit);
    fetcher.fetch(
        index.jars().stream().flatMap(listing -> listing.parts().stream()).distinct().toList());
    for (int i = 0; i < jars.size(); i++) {
      Assembled each = jars.get(i);
      synchronized (each) {
        each.lastCommit = commit;
        if (each.file == null || !Files.exists(each.path)) {
          each.whole = false;
          each.file =
              SparseJar.create(
                  each.jar, index.jars().get(i), sha256 -> read(each, sha256), place(each));
        }
      }
    }
  }

  /** A leader serves the parts of an index only for a while after it was asked for that index. */
  private byte[] read(Assembled sparse, String sha256) {
    try {
      return fetcher.read(sha256);
    } catch (ApiException e) {
      if (e.code() != ApiError.Code.NOT_FOUND) {
        throw e;
      }
      client.index(sparse.lastCommit);
      return fetcher.read(sha256);
    }
  }

  private void makeWhole(List<Assembled> jars) throws IOException {
    List<Assembled> wanting =
        jars.stream().filter(each -> !each.whole || !Files.exists(each.path)).toList();
    fetcher.fetch(Jar.digests(wanting.stream().map(each -> each.jar).toList()));
    for (Assembled each : wanting) {
      synchronized (each) {
        SparseJar file = each.file;
        if (file == null || !Files.exists(each.path)) {
          each.file = SparseJar.whole(each.jar, fetcher::read, place(each));
        } else if (!each.whole) {
          file.fillAll();
        }
        each.whole = true;
      }
    }
  }

  /**
   * A new file gets a new path. A runner may have the last one open, whose holes nobody will fill.
   */
  private Path place(Assembled each) throws IOException {
    each.file = null;
    Path folder =
        jarFolder.resolve(key(each.jar)).resolve(Long.toString(filesMade.incrementAndGet()));
    each.path = Files.createDirectories(folder).resolve(fileName(each.jar));
    return each.path;
  }

  /** Undoes one successful {@link #fetch}. */
  public void release(Commit commit) {
    release(commit.jars());
  }

  private synchronized void release(List<Jar> jars) {
    jars.forEach(jar -> requireNonNull(assembled.get(key(jar))).holders--);
  }

  private synchronized Assembled hold(Jar jar) {
    Assembled held =
        assembled.computeIfAbsent(
            key(jar), key -> new Assembled(jar, jarFolder.resolve(key).resolve(fileName(jar))));
    held.holders++;
    return held;
  }

  /** By chunks, which are verified, and not by the content digest, which the submitter claims. */
  private static String key(Jar jar) {
    List<String> parts = new ArrayList<>(List.of(jar.name()));
    jar.chunks().forEach(chunk -> parts.add(chunk.sha256()));
    return Digests.of(parts).substring(0, 32);
  }

  private static String fileName(Jar jar) {
    return jar.name().replaceAll("[^\\w.-]|^\\.", "_");
  }

  /** Half of the budget is for jars, and half for chunks. */
  private synchronized void trim() throws IOException {
    long jarBytes = assembled.values().stream().mapToLong(each -> size(each.path)).sum();
    for (var oldest = assembled.values().iterator();
        jarBytes > BUDGET_BYTES / 2 && oldest.hasNext(); ) {
      Assembled each = oldest.next();
      if (each.holders == 0) {
        jarBytes -= size(each.path);
        Folders.delete(jarFolder.resolve(key(each.jar)));
        oldest.remove();
      }
    }
    List<String> all = chunks.digests();
    long chunkBytes = all.stream().mapToLong(sha256 -> size(chunks.path(sha256))).sum();
    if (chunkBytes > BUDGET_BYTES / 2) {
      Set<String> used =
          Set.copyOf(Jar.digests(assembled.values().stream().map(a -> a.jar).toList()));
      for (String sha256 : all) {
        if (!used.contains(sha256)) {
          chunks.delete(sha256);
        }
      }
    }
  }

  private static long size(Path file) {
    return file.toFile().length();
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
