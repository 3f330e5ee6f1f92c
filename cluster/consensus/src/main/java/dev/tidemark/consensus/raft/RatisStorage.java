package dev.tidemark.consensus.raft;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.storage.ExtensibleRaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * Stands in for Ratis's storage, so that the term and the membership are kept by {@link LogFolder},
 * with fewer syncs, and a failure to keep either halts the node.
 */
final class RatisStorage extends ExtensibleRaftStorage implements RaftStorageMetadataFile {
  private final LogFolder folder;
  private final TermFile term;
  private final RaftInvariants invariants;
  private final Halt halt;
  private volatile long voteSyncMillis;

  RatisStorage(LogFolder folder, RaftInvariants invariants, Halt halt) throws IOException {
    // A torn end has been cut already. Ratis would take any failed read for one.
    super(folder.groupStorage().toFile(), CorruptionPolicy.EXCEPTION);
    this.folder = folder;
    this.invariants = invariants;
    this.halt = halt;
    term = folder.openTerm();
  }

  /** How long this disk took over the last term or vote. */
  long voteSyncMillis() {
    return voteSyncMillis;
  }

  /** The folder is made and locked already. */
  @Override
  public void initialize() {}

  @Override
  public RaftStorageMetadataFile getMetadataFile() {
    return this;
  }

  @Override
  public RaftStorageMetadata getMetadata() {
    return term.getMetadata();
  }

  @Override
  public void persist(RaftStorageMetadata metadata) throws IOException {
    try {
      long startNanos = System.nanoTime();
      boolean changes = !metadata.equals(term.getMetadata());
      term.persist(metadata);
      if (changes) {
        voteSyncMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      }
      invariants.ownVoteSynced(metadata.getTerm(), metadata.getVotedFor().toString());
    } catch (IOException e) {
      halt.diskFailed(e);
      throw e;
    }
  }

  @Override
  public void writeRaftConfiguration(LogEntryProto membership) {
    try {
      folder.storeMembership(membership);
    } catch (IOException e) {
      halt.diskFailed(e);
    }
  }
}
