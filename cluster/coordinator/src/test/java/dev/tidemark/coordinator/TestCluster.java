package dev.tidemark.coordinator;

import dev.tidemark.coordinator.artifact.Peers;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.setup.LandmarkFiles;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Real coordinators in this JVM, on loopback, with TLS. */
public final class TestCluster implements AutoCloseable {
  public static final String HARNESS = "harness-1";

  public final Path folder;
  public final List<Member> members;

  /** By id, the space that a node is told that its disk has. */
  final Map<String, Long> freeBytes = new ConcurrentHashMap<>();

  /** Whether each node is told at its first start that the cluster may be new. */
  boolean foundsItself = true;

  private final PortClaim ports;
  private final Map<String, Coordinator> running = new ConcurrentHashMap<>();
  private final Map<String, CoordinatorConfig> startedWith = new ConcurrentHashMap<>();
  private final Deque<AutoCloseable> opened = new ConcurrentLinkedDeque<>();

  public TestCluster(Path folder, int size) throws IOException {
    this.folder = folder;
    ports = PortClaim.forNewMembers(size);
    members = ports.members;
    ClusterSetup.create(folder, members);
  }

  public TestCluster startAll() {
    Threads.map("start", members.size(), members, member -> start(member.id()));
    return this;
  }

  /** Starts all, each behind a firewall that is put into the map. Returns once they are ready. */
  void startBehindFirewalls(Map<String, Firewall> firewalls, boolean peersToo) throws IOException {
    List<Member> behind = new ArrayList<>();
    for (Member member : members) {
      int port;
      do {
        port = ClusterSetup.loopbackMembers(1).get(0).apiPort();
      } while (isTaken(port, members) || isTaken(port, behind));
      behind.add(new Member(member.id(), member.host(), port, member.raftPort()));
      firewalls.put(member.id(), own(new Firewall(member.apiPort(), port)));
    }
    Threads.map(
        "start",
        3,
        behind,
        member -> start(config(member.id()).withNetwork(member, peersToo ? List.of() : behind)));
    members.forEach(member -> awaitReady(member.id()));
  }

  private static boolean isTaken(int port, List<Member> members) {
    return members.stream()
        .anyMatch(member -> member.apiPort() == port || member.raftPort() == port);
  }

  static Peers peers(CoordinatorConfig config) {
    return new Peers(config, Tls.trustManager(List.of(config.authority())));
  }

  void restart(String id) {
    stop(id);
    start(startedWith.get(id));
  }

  /** Restarts the node with another cluster's authority for workers in its file. */
  void alsoTrustWorkersOf(CoordinatorConfig other, String id) {
    stop(id);
    CoordinatorConfig own = startedWith.get(id);
    start(
        own.withKeys(
            own.identity(), own.authority(), own.workerAuthority() + other.workerAuthority()));
    awaitReady(id);
  }

  public Coordinator start(String id) {
    return start(config(id));
  }

  Coordinator start(CoordinatorConfig config) {
    String id = config.self().id();
    try {
      Coordinator node =
          Coordinator.start(
              config,
              data(id),
              null,
              () -> freeBytes.getOrDefault(id, 1L << 40),
              LandmarkFiles.watch(ClusterSetup.coordinatorFile(folder, id), config),
              foundsItself && !startedWith.containsKey(id));
      running.put(id, node);
      startedWith.put(id, config);
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Coordinator node(String id) {
    return running.get(id);
  }

  Database database(String id) {
    return node(id).part(Database.class);
  }

  public void stop(String id) {
    running.remove(id).close();
  }

  public CoordinatorConfig config(String id) {
    return CoordinatorConfig.read(ClusterSetup.coordinatorFile(folder, id));
  }

  public Path data(String id) {
    return folder.resolve(id).resolve("data");
  }

  public ClusterFile file(String name) {
    return ClusterFile.read(folder.resolve(name));
  }

  public ClusterClient client(String name) {
    return own(new ClusterClient(file(name), Duration.ofSeconds(60)));
  }

  public ClusterClient client() {
    return client(ClusterSetup.CLIENT);
  }

  public StubWorker worker(String id, int slots) {
    return own(new StubWorker(client(ClusterSetup.WORKER), new WorkerInfo(id, HARNESS, slots)));
  }

  public <T extends AutoCloseable> T own(T part) {
    opened.push(part);
    return part;
  }

  public String leader() {
    ClusterClient client = client();
    return await(
            () ->
                client.coordinators().values().stream()
                    .filter(n -> n.role().equals("leader"))
                    .findFirst())
        .id();
  }

  public void awaitReady(String id) {
    ClusterClient client = client();
    await(
        () ->
            client.coordinators().values().stream()
                .filter(n -> n.id().equals(id) && n.ready())
                .findFirst());
  }

  public static RunStatus awaitEnd(ClusterClient client, RunStatus run) {
    return await(
        () ->
            Optional.of(client.awaitChange(run.run(), Long.MAX_VALUE, 1_000))
                .filter(RunStatus::ended));
  }

  /** For what other threads bring about and nothing announces. */
  public static <T> T await(Supplier<Optional<T>> look) {
    long giveUpNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (System.nanoTime() - giveUpNanos < 0) {
      Optional<T> seen = look.get();
      if (seen.isPresent()) {
        return seen.get();
      }
      java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
    }
    throw new AssertionError("It did not happen in two minutes");
  }

  @Override
  public void close() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
    Threads.map(
        "stop",
        5,
        List.copyOf(running.keySet()),
        id -> {
          stop(id);
          return id;
        });
    ports.close();
  }
}
