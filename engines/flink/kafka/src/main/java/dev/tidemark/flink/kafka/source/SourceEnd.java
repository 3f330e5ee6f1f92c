package dev.tidemark.flink.kafka.source;

import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a source's readers that have no partition when the others are done. Ending sooner would
 * send the maximum watermark, which ends event time as soon as all other inputs are idle. It also
 * knows which partitions they hold, so that one which was restored is not found a second time.
 */
public final class SourceEnd {
  /** A binding that has sources. */
  public interface Owner {
    Table ends();
  }

  /** The readers of each source. One whose region runs on stays when others are replaced. */
  public static final class Table {
    private record Key(int stage, String source) {}

    private final Map<Key, List<SourceEnd>> readers = new HashMap<>();

    SourceEnd of(TaskHost host, String source) {
      List<SourceEnd> peers = new ArrayList<>();
      if (!host.rolledBack()) {
        Key key = new Key(host.stage(), source);
        List<SourceEnd> before = readers.getOrDefault(key, List.of());
        before.stream().filter(reader -> !reader.host.rolledBack()).forEach(peers::add);
        readers.put(key, peers);
      }
      peers.add(new SourceEnd(host));
      peers.forEach(reader -> reader.peers = peers);
      return peers.get(peers.size() - 1);
    }
  }

  private final TaskHost host;
  private final Set<String> held = new HashSet<>();

  /** With this one. */
  private List<SourceEnd> peers = List.of();

  private boolean started;
  private boolean done;

  private SourceEnd(TaskHost host) {
    this.host = host;
  }

  /** The reader has been given its restored splits. It is woken whenever it may have news. */
  void readerStarted() {
    started = true;
    if (haveAllStarted()) {
      wakeAll();
    }
  }

  boolean haveAllStarted() {
    return peers.size() == host.parallelism() && peers.stream().allMatch(peer -> peer.started);
  }

  void assigned(LogSplit split) {
    held.add(split.splitId());
  }

  boolean hold(String topic, int partition) {
    String split = LogSplit.idOf(topic, partition);
    return peers.stream().anyMatch(peer -> peer.held.contains(split));
  }

  boolean isReached() {
    return haveAllStarted() && peers.stream().allMatch(peer -> peer.done);
  }

  /**
   * The reader has finished its partitions, if it has any, and gets no more.
   *
   * @return whether it is the last to say so
   */
  boolean readerIsDone() {
    boolean news = !done;
    done = true;
    if (news && isReached()) {
      wakeAll();
      return true;
    }
    return false;
  }

  private void wakeAll() {
    peers.stream().filter(peer -> peer.started).forEach(peer -> peer.host.wake());
  }
}
