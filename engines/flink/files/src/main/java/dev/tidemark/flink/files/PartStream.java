package dev.tidemark.flink.files;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.sim.spi.OutsideSystem;
import dev.tidemark.sim.spi.StoreCall;
import java.io.IOException;
import org.apache.flink.core.fs.RecoverableFsDataOutputStream;
import org.apache.flink.core.fs.RecoverableWriter;

/**
 * Appends to a file while it holds its lease. Every byte arrives at once, which leaves a crash the
 * most to cut off.
 */
final class PartStream extends RecoverableFsDataOutputStream {
  /** Shorter than the trial's end waits for a row, so that an open file is never taken for lost. */
  private static final long LONGEST_OPEN_MILLIS = 75 * 60_000;

  /** How long a file system's client repeats a write by itself. */
  private static final long PATIENCE_MILLIS = 60_000;

  private final Client client;
  private final StoredFile file;
  private final String temporary;
  private final String target;
  private long endedAtMillis = -1;

  PartStream(Client client, StoredFile file, String temporary, String target) {
    this.client = client;
    this.file = file;
    this.temporary = temporary;
    this.target = target;
    file.leaseHolder = this;
    RunningTask task = client.task();
    task.host().readBackStore().mayWait(task.binding(FileSinkBinding.class).checkpointsToCompact());
  }

  /** A compactor has no record in hand. Its rows are traced by their content. */
  void beginRow(boolean bulk) throws IOException {
    requireLease();
    file.bulk = bulk;
    RunningTask task = client.task();
    if (file.sources.isEmpty()) {
      if (!task.host().reaches(OutsideSystem.STORE, PATIENCE_MILLIS)) {
        throw new IOException("The file system does not take a write to " + temporary);
      }
      file.marks.add(
          new StoredFile.Mark(
              file.size(), task.host().readBackStore().written(task.lineageOfRow())));
    }
  }

  private void requireLease() throws IOException {
    if (file.leaseHolder != this) {
      throw new IOException("This writer has no lease on " + temporary);
    }
  }

  @Override
  public long getPos() {
    return file.size();
  }

  @Override
  public void write(int oneByte) throws IOException {
    requireLease();
    file.write(oneByte);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    requireLease();
    file.write(bytes, from, length);
  }

  @Override
  public void flush() {}

  @Override
  public void sync() throws IOException {
    client.call(StoreCall.PREPARE, target, () -> {});
    requireLease();
  }

  @Override
  public RecoverableWriter.ResumeRecoverable persist() throws IOException {
    long nowMillis = client.task().host().nowMillis();
    if (endedAtMillis < 0 && client.task().host().inputEnded()) {
      endedAtMillis = nowMillis;
    } else if (endedAtMillis >= 0 && nowMillis - endedAtMillis > LONGEST_OPEN_MILLIS) {
      throw client
          .task()
          .notSimulated(
              "A file is still open more than an hour after the last event, so its rows cannot be judged. Give the sink's rolling policy an inactivity interval of at most an hour.");
    }
    return synced();
  }

  private Part synced() throws IOException {
    sync();
    return new Part(temporary, target, file.size(), file.marks.size());
  }

  @Override
  public Committer closeForCommit() throws IOException {
    Part part = synced();
    close();
    return new PartWriter.Rename(client, part);
  }

  @Override
  public void close() {
    if (file.leaseHolder == this) {
      file.leaseHolder = null;
    }
  }
}
