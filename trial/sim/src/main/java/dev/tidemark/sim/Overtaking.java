package dev.tidemark.sim;

import dev.tidemark.sim.spi.UnalignedTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets barriers overtake the parcels on one task's channels, as in Flink's unaligned checkpoints.
 *
 * <p>A barrier keeps its place in its channel, and is also <em>announced</em>, past any backlog.
 * The first announcement brings the snapshot. From then on each channel's parcels are saved, up to
 * its barrier: one by one as the task takes them, and all the rest once that barrier is announced.
 */
final class Overtaking {
  private final World world;
  private final TaskRun task;
  final UnalignedTask engine;

  /** By channel, the newest barrier of each kind. */
  private final long[] announced;

  private final long[] taken;

  /** The channels that may still bring parcels for {@link #saving}. */
  private final Set<Channel> open = new HashSet<>();

  private long newestAnnounced;
  private long saving;
  private @Nullable Runnable upload;

  Overtaking(World world, TaskRun task, UnalignedTask engine) {
    this.world = world;
    this.task = task;
    this.engine = engine;
    announced = new long[task.inbox.channels.size()];
    taken = new long[announced.length];
  }

  void barrierSent(Channel channel, long checkpoint, Object parcel, long arrivesAtMillis) {
    world.scheduler.at(
        arrivesAtMillis, () -> task.run(() -> announce(channel, checkpoint, parcel)));
  }

  private void announce(Channel channel, long checkpoint, Object barrier) {
    announced[channel.index()] = Math.max(announced[channel.index()], checkpoint);
    if (checkpoint == saving) {
      saveRest(channel);
    } else if (checkpoint > newestAnnounced) {
      newestAnnounced = checkpoint;
      long waitMillis = engine.alignedMillis() - world.checkpoints.ageMillis(checkpoint);
      world.scheduler.after(
          Math.max(0, waitMillis), () -> task.run(() -> overtake(checkpoint, barrier)));
    }
  }

  private void overtake(long checkpoint, Object barrier) throws Exception {
    List<Channel> lagging = new ArrayList<>(task.inbox.channels);
    lagging.removeIf(channel -> taken[channel.index()] >= checkpoint);
    boolean savepoint = world.checkpoints.stopAt(checkpoint).isPresent();
    if (savepoint || lagging.isEmpty() || checkpoint < newestAnnounced) {
      return;
    }
    if (!open.isEmpty() && task.live()) {
      world.checkpoints.abandon(saving, "a later one has reached " + task.placement.name());
    }
    saving = checkpoint;
    upload = null;
    open.clear();
    open.addAll(lagging);
    for (Channel channel : lagging) {
      if (announced[channel.index()] == checkpoint) {
        saveRest(channel);
      }
    }
    task.barrierTaken(lagging.get(0), checkpoint);
    if (task.mayRun()) {
      engine.snapshotAhead(lagging, barrier);
    }
  }

  private void saveRest(Channel channel) {
    if (open.contains(channel)) {
      for (Object parcel : channel.upToBarrier(saving)) {
        engine.save(saving, channel, parcel);
      }
      close(channel);
    }
  }

  /** The barrier is the one that the parcel ends with, or negative. */
  void taking(Channel channel, Object parcel, long barrier) {
    taken[channel.index()] = Math.max(taken[channel.index()], barrier);
    if (open.contains(channel)) {
      if (world.checkpoints.isPending(saving)) {
        engine.save(saving, channel, parcel);
      }
      if (barrier == saving) {
        close(channel);
      }
    }
  }

  private void close(Channel channel) {
    open.remove(channel);
    if (open.isEmpty() && upload != null) {
      upload.run();
      upload = null;
    }
  }

  /** A snapshot is whole only once every channel's parcels are in it. */
  void onceSaved(long checkpoint, Runnable beginUpload) {
    if (checkpoint == saving && !open.isEmpty()) {
      upload = beginUpload;
    } else {
      beginUpload.run();
    }
  }
}
