package dev.tidemark.coordinator.service;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.coordinator.artifact.Backups;
import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Streams one backup at a time. */
public final class BackupService {
  private final ReplicatedLog log;
  private final LocalChunks localChunks;
  private final Queries queries;
  private final Path scratch;
  private final Set<OutputStream> preparing = ConcurrentHashMap.newKeySet();

  /**
   * @param scratch a folder of its own on the state's file system
   */
  public BackupService(ReplicatedLog log, LocalChunks localChunks, Queries queries, Path scratch)
      throws IOException {
    this.log = log;
    this.localChunks = localChunks;
    this.queries = queries;
    this.scratch = scratch;
    Folders.delete(scratch);
  }

  /** Whether a caller waits for its first byte, so that silence need not mean a dead connection. */
  public boolean isPreparing() {
    return !preparing.isEmpty();
  }

  public void write(OutputStream out) throws IOException {
    preparing.add(out);
    try {
      synchronized (this) {
        Backups.write(
            out,
            localChunks,
            queries,
            scratch,
            folder -> Threads.await(log.backup(folder)),
            () -> preparing.remove(out));
      }
    } finally {
      preparing.remove(out);
    }
  }
}
