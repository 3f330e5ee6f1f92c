package dev.tidemark.consensus.node;

import dev.tidemark.consensus.CheckpointCheck;
import dev.tidemark.consensus.LogConfig;
import dev.tidemark.consensus.RefusedException;
import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.consensus.ReplicatedState;
import dev.tidemark.consensus.gate.Position;
import dev.tidemark.consensus.net.Handshake;
import dev.tidemark.consensus.net.Listener;
import dev.tidemark.consensus.raft.LogFolder;
import dev.tidemark.consensus.snapshot.Audit;
import dev.tidemark.consensus.snapshot.DamageException;
import dev.tidemark.consensus.snapshot.Manifest;
import dev.tidemark.consensus.snapshot.Snapshot;
import dev.tidemark.consensus.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Where a {@link ReplicatedLog} comes from. */
public final class LogNodes {
  private LogNodes() {}

  /**
   * Starts a node, and returns once it listens; it rejoins in the background.
   *
   * @param onFatal told once, with a message for operators, if the node stops by itself. The
   *     process should then exit.
   */
  public static ReplicatedLog start(
      LogConfig config, ReplicatedState state, Consumer<IOException> onFatal) throws IOException {
    try {
      return startNode(config, state, onFatal);
    } catch (DamageException e) {
      throw new IOException(e.withCure(), e);
    }
  }

  private static ReplicatedLog startNode(
      LogConfig config, ReplicatedState state, Consumer<IOException> onFatal) throws IOException {
    if (config.tls() == null
        && (config.bind().isUnresolved() || !config.bind().getAddress().isLoopbackAddress())) {
      throw new RefusedException(
          "Listening on "
              + config.bind().getHostString()
              + " needs certificates; only loopback does not");
    }
    Handshake handshake = new Handshake(config);
    LogFolder folder = new LogFolder(config);
    Listener listener = null;
    try {
      LogWatchdog.checkSpace(folder.root());
      listener = new Listener(config.bind(), handshake);
      LogNode node = new LogNode(config, state, folder, handshake, listener);
      node.start(onFatal);
      return node;
    } catch (IOException | RuntimeException e) {
      if (listener != null) {
        listener.close();
      }
      folder.close();
      throw e;
    }
  }

  /**
   * Seeds the unused folder of a founder of a new group from a backup. One founder is enough: the
   * group elects no other until they have a copy.
   */
  public static void restore(Path backup, LogConfig config, CheckpointCheck state)
      throws IOException {
    Snapshot source = open(backup);
    Manifest old = source.manifest();
    if (old.group().equals(config.group())) {
      throw new RefusedException(
          "Restore under another group name than '%s', so that no node of the old group can join the new one"
              .formatted(old.group()));
    }
    if (!config.isFounder()) {
      throw new RefusedException(config.self() + " is not a founder, so it cannot be restored");
    }
    try (LogFolder folder = new LogFolder(config)) {
      SnapshotStore store = folder.snapshots();
      if (folder.hasLog() || store.latest() != null) {
        throw new RefusedException(
            "A restore needs an unused folder, which " + folder.root() + " is not");
      }
      source.verify();
      new Audit(state).checkAll(source);
      // Indexes carry on, since the state holds them. Terms and members start afresh.
      Position start = new Position(0, old.position().index());
      Manifest fresh =
          new Manifest(config.group(), start, old.stateIndex(), new byte[0], old.parts());
      store.publish(source.linkOrCopyTo(store.newDraft(), fresh));
    }
  }

  private static Snapshot open(Path backup) {
    try {
      return Snapshot.open(backup);
    } catch (IOException e) {
      throw new RefusedException(backup + " is not a finished backup. " + e.getMessage());
    }
  }
}
