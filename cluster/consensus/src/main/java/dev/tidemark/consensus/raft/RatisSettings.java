package dev.tidemark.consensus.raft;

import dev.tidemark.consensus.ReplicatedLog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where and why Ratis departs from its defaults. */
final class RatisSettings {
  private static final int ENTRY_LIMIT_BYTES = ReplicatedLog.MAX_COMMAND_BYTES + 1024;

  private RatisSettings() {}

  static RaftProperties of(Path storage, boolean alone) {
    RaftProperties settings = new RaftProperties();
    settings.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisTransport.Type.class.getName());
    RaftServerConfigKeys.setStorageDir(settings, List.of(storage.toFile()));

    // ElectionTimer starts elections. These say how long a leader's word holds off a rival, and
    // how long a leader waits for a majority, on slow disks or busy cores.
    Rpc.setTimeoutMin(settings, millis(400));
    Rpc.setTimeoutMax(settings, millis(1_600));
    Rpc.setFirstElectionTimeoutMin(settings, millis(alone ? 5 : 400));
    Rpc.setFirstElectionTimeoutMax(settings, millis(alone ? 10 : 1_600));
    LeaderElection.setLeaderStepDownWaitTime(settings, millis(1_000));
    RaftServerConfigKeys.setStagingTimeout(settings, millis(10_000));
    // By default a pause of a minute closes the server, though a paused member harms no one.
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(3_650, TimeUnit.DAYS));

    // Snapshots are taken and streamed here; Ratis is only told when one has arrived.
    Log.Appender.setInstallSnapshotEnabled(settings, false);
    Log.setPurgeGap(settings, 1);
    // An entry that records each commit would double the syncs.
    Log.setLogMetadataEnabled(settings, false);
    // Follower orders appends against votes, so they must not be passed to another thread.
    Log.setAppendEntriesComposeEnabled(settings, false);

    Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf(ENTRY_LIMIT_BYTES));
    Log.setWriteBufferSize(settings, SizeInBytes.valueOf(ENTRY_LIMIT_BYTES + 8));
    Log.setSegmentSizeMax(settings, SizeInBytes.valueOf("10MB"));
    Log.setPreallocatedSize(settings, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(settings, 2);
    Log.setSegmentCacheSizeMax(settings, SizeInBytes.valueOf("48MB"));
    // No request is sent twice under one id, so cached replies only hold memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(settings, millis(1_000));
    return settings;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
