package dev.tidemark.consensus;

import dev.tidemark.consensus.gate.Position;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How one node runs. Keep it outside {@code folder}: it must survive a wiped or old disk.
 *
 * @param group names the group; nodes of other groups are refused
 * @param self this node's id
 * @param members the founding voters, the same on each. A node that joins later lists the present
 *     voters without itself. Once the log holds a membership, that one rules.
 * @param folder holds the log and the snapshots; on the state's file system, so that links work
 * @param bind where this node listens, which need not be the address that others dial
 * @param dialAddresses by member id, a {@code host:port} to dial in place of the advertised one
 * @param tls required unless {@code bind} is a loopback address
 * @param snapshotEveryEntries how many entries pass between checkpoints
 * @param landmark a value of {@link ReplicatedLog#landmark} that is kept with these settings. It is
 *     asked for at each probe, so that it can be raised while the node runs.
 */
public record LogConfig(
    String group,
    String self,
    List<Member> members,
    Path folder,
    InetSocketAddress bind,
    Map<String, String> dialAddresses,
    @Nullable PeerTls tls,
    long snapshotEveryEntries,
    Supplier<Position> landmark) {

  public LogConfig {
    members = List.copyOf(members);
    dialAddresses = Map.copyOf(dialAddresses);
    dialAddresses.values().forEach(Addresses::check);
    if (members.isEmpty() || members.stream().map(Member::id).distinct().count() < members.size()) {
      throw new RefusedException("A group needs members with different names, not " + members);
    }
    if (snapshotEveryEntries < 1) {
      throw new RefusedException("Snapshots cannot be " + snapshotEveryEntries + " entries apart");
    }
  }

  /** The defaults: no TLS, advertised addresses, and a snapshot every 20,000 entries. */
  public static LogConfig of(
      String group, String self, List<Member> members, Path folder, InetSocketAddress bind) {
    return new LogConfig(
        group, self, members, folder, bind, Map.of(), null, 20_000, () -> Position.NONE);
  }

  public boolean isFounder() {
    return members.stream().anyMatch(member -> member.id().equals(self));
  }

  /** Whether this node founds a group by itself. Such a group never grows. */
  public boolean isAlone() {
    return members.size() == 1 && isFounder();
  }

  public LogConfig withTls(PeerTls peerTls) {
    return new LogConfig(
        group, self, members, folder, bind, dialAddresses, peerTls, snapshotEveryEntries, landmark);
  }

  public LogConfig withDialAddresses(Map<String, String> addresses) {
    return new LogConfig(
        group, self, members, folder, bind, addresses, tls, snapshotEveryEntries, landmark);
  }

  public LogConfig withSnapshotEveryEntries(long entries) {
    return new LogConfig(group, self, members, folder, bind, dialAddresses, tls, entries, landmark);
  }

  public LogConfig withLandmark(Supplier<Position> kept) {
    return new LogConfig(
        group, self, members, folder, bind, dialAddresses, tls, snapshotEveryEntries, kept);
  }
}
