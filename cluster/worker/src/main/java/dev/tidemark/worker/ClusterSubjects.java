package dev.tidemark.worker;

import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.JarFiller;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits as the cluster keeps them, with their jars brought in through the chunk cache. */
public final class ClusterSubjects implements Subjects, JarFiller {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterSubjects.class);

  private final ClusterClient client;
  private final JarCache cache;
  private final Map<String, Commit> held = new ConcurrentHashMap<>();

  public ClusterSubjects(ClusterClient client, JarCache cache) {
    this.client = client;
    this.cache = cache;
  }

  @Override
  public Subject fetch(String id) throws IOException {
    Commit commit = read(id);
    Subject subject = Subject.of(commit.spec(), cache.fetchSparse(commit));
    held.put(id, commit);
    return subject;
  }

  /** One at a time, since parsing a large spec takes several times its size. */
  private synchronized Commit read(String id) {
    return client.commit(id);
  }

  @Override
  public void prefetch(List<String> chunks) {
    try {
      cache.prefetch(chunks);
      LOG.debug("Prefetched {} chunks", chunks.size());
    } catch (RuntimeException failure) {
      LOG.debug(
          "Could not prefetch; the chunks will be asked for again if they are needed", failure);
    }
  }

  @Override
  public void fill(Path jar, String entry) throws IOException {
    long startNanos = System.nanoTime();
    cache.fill(jar, entry);
    LOG.debug("Waited {} ms for {}", (System.nanoTime() - startNanos) / 1_000_000, entry);
  }

  @Override
  public void mend(Path jar) throws IOException {
    cache.mend(jar);
  }

  @Override
  public void release(String id) {
    Commit commit = held.remove(id);
    if (commit != null) {
      cache.release(commit);
    }
  }
}
