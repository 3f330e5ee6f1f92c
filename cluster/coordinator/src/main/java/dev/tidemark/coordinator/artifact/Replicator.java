package dev.tidemark.coordinator.artifact;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Chunks;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.SubmissionRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gets a submission's chunks onto the disks of a majority. Followers pull each chunk while the next
 * is still being uploaded, so by the time of the submit there is little left but to ask them.
 * Followers that cannot call the leader are sent the chunks.
 */
public final class Replicator implements AutoCloseable {
  private static final String DEMANDS = "/v1/replica/demands";
  private static final int SECURE_MILLIS = 100_000;
  private static final int HINT_MILLIS = 10_000;
  private static final int PULL_MILLIS = 1_000;
  private static final int STREAMS = 8;
  private static final int DEMANDS_AT_ONCE = 32;
  private static final int HINTS_IN_FLIGHT = 4_096;

  /**
   * Asks a coordinator to pin these chunks and get them onto its disk.
   *
   * @param from the member to fetch from first
   */
  public record Demand(List<String> chunks, long epoch, String from) {
    public Demand {
      SubmissionRules.require(chunks != null, "'chunks' is missing");
      chunks.forEach(SubmissionRules::checkDigest);
    }
  }

  private final String self;
  private final LocalChunks localChunks;
  private final Peers peers;

  // Each follower has pools of its own, so that a paused one holds up nobody else.
  private final Map<String, ThreadPoolExecutor> demands = new ConcurrentHashMap<>();
  private final Map<String, ExecutorService> hints = new ConcurrentHashMap<>();

  public Replicator(String self, LocalChunks localChunks, Peers peers) {
    this.self = self;
    this.localChunks = localChunks;
    this.peers = peers;
  }

  /** Those of the chunks that a client must upload. */
  public List<String> lacking(List<String> chunks, long epoch) {
    List<Boolean> here =
        Threads.map(
            "chunk-check", STREAMS, chunks, sha256 -> localChunks.pinIfSound(sha256, epoch));
    return IntStream.range(0, chunks.size())
        .filter(i -> !here.get(i))
        .mapToObj(chunks::get)
        .toList();
  }

  public void upload(String sha256, byte[] bytes, long epoch) {
    localChunks.put(sha256, bytes, epoch);
    List<Member> others = peers.answering();
    if (!others.isEmpty()) {
      Member relay = others.get(Math.floorMod(sha256.hashCode(), others.size()));
      hint(relay, () -> spread(sha256, epoch, relay));
    }
  }

  /** One follower copies a chunk from here, and the rest from it, so the leader sends it once. */
  private void spread(String sha256, long epoch, Member relay) {
    boolean relayed =
        peers.call(relay, demand(List.of(sha256), epoch, self).within(HINT_MILLIS)).isPresent();
    Call next = demand(List.of(sha256), epoch, relayed ? relay.id() : self).within(HINT_MILLIS);
    for (Member member : peers.others()) {
      if (!member.equals(relay)) {
        hint(member, () -> peers.call(member, next));
      }
    }
  }

  private void hint(Member to, Runnable call) {
    hints.computeIfAbsent(to.id(), id -> hintPool()).execute(call);
  }

  private static ExecutorService hintPool() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            STREAMS,
            STREAMS,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(HINTS_IN_FLIGHT),
            Threads.named("chunk-hint"),
            new ThreadPoolExecutor.DiscardOldestPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static Call demand(List<String> chunks, long epoch, String from) {
    return Call.post(DEMANDS, new Demand(chunks, epoch, from));
  }

  /** Returns once the chunks are fsynced here, or throws. */
  public void meet(Demand demand) {
    Function<String, Boolean> obtain =
        sha256 ->
            localChunks.pinIfSound(sha256, demand.epoch())
                || localChunks.fetch(sha256, demand.from());
    List<Boolean> here = Threads.map("chunk-copy", STREAMS, demand.chunks(), obtain);
    if (here.contains(false)) {
      throw notUploaded();
    }
    localChunks.sync();
  }

  /**
   * Returns once the chunks are fsynced on a majority of the voters, or throws.
   *
   * @param meanwhile runs once they are all here, while the others are asked
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Counting a vote cannot fail.
  public void secure(List<String> chunks, long epoch, Runnable meanwhile) {
    if (!lacking(chunks, epoch).isEmpty()) {
      throw notUploaded();
    }
    List<Member> voters = peers.voters();
    int majority = voters.size() / 2 + 1;
    Demand demand = new Demand(chunks, epoch, self);
    AtomicInteger yes = new AtomicInteger();
    AtomicInteger no = new AtomicInteger();
    CompletableFuture<Boolean> decided = new CompletableFuture<>();
    Consumer<Boolean> vote =
        holds -> {
          if (holds
              ? yes.incrementAndGet() >= majority
              : no.incrementAndGet() > voters.size() - majority) {
            decided.complete(holds);
          }
        };
    // A replacement may have the address of the member that it replaces, and is only one disk.
    Set<String> asked =
        voters.stream()
            .filter(peers::isSelf)
            .map(Member::url)
            .collect(Collectors.toCollection(HashSet::new));
    List<Runnable> pushes = new ArrayList<>();
    for (Member voter : voters) {
      if (asked.add(voter.url())) {
        CompletableFuture<Boolean> holds = new CompletableFuture<>();
        holds.thenAccept(vote);
        BooleanSupplier push = () -> push(voter, demand, decided);
        ask(voter.id(), () -> holds.complete(meets(voter, demand) || push.getAsBoolean()), decided);
        Runnable early =
            () -> {
              if (!holds.isDone() && push.getAsBoolean()) {
                holds.complete(true);
              }
            };
        pushes.add(() -> ask(voter.id() + " push", early, decided));
      } else if (!peers.isSelf(voter)) {
        vote.accept(false);
      }
    }
    localChunks.sync();
    if (voters.stream().anyMatch(peers::isSelf)) {
      vote.accept(true);
    }
    meanwhile.run();
    Threads.await(decided.copy().completeOnTimeout(false, PULL_MILLIS, TimeUnit.MILLISECONDS));
    if (!decided.isDone()) {
      pushes.forEach(Runnable::run);
    }
    if (!Threads.await(decided) || !voters.equals(peers.voters())) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "The jars cannot be stored on a majority of the coordinators");
    }
  }

  public static ApiException notUploaded() {
    return new ApiException(
        ApiError.Code.CHUNKS_MISSING, "Some chunks of the jars have not been uploaded");
  }

  private boolean meets(Member voter, Demand demand) {
    return peers.call(voter, Call.post(DEMANDS, demand).within(SECURE_MILLIS)).isPresent();
  }

  /** Sends what the voter lacks, and returns whether it then has all. */
  private boolean push(Member voter, Demand demand, Future<?> decided) {
    Optional<Answer> lacking =
        decided.isDone()
            ? Optional.empty()
            : peers.call(voter, Call.post("/v1/replica/lacking", demand));
    return lacking.isPresent()
        && lacking.get().as(Chunks.class).sha256().stream()
            .allMatch(sha256 -> !decided.isDone() && send(voter, sha256, demand.epoch()))
        && meets(voter, demand);
  }

  private boolean send(Member voter, String sha256, long epoch) {
    byte[] bytes;
    try {
      bytes = localChunks.readLocal(sha256);
    } catch (ApiException unreadable) {
      return false;
    }
    String path = "/v1/replica/chunks/" + sha256 + "?epoch=" + epoch;
    return bytes != null
        && peers.call(voter, Call.put(path, bytes).within(HINT_MILLIS)).isPresent();
  }

  /** Keeps a chunk that the leader has sent. */
  public void take(String sha256, byte[] bytes, long epoch) {
    localChunks.put(sha256, bytes, epoch);
  }

  /** A demand that is still queued at the decision is dropped. That follower heals by itself. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void ask(String lane, Runnable demand, CompletableFuture<Boolean> decided) {
    ThreadPoolExecutor pool =
        demands.computeIfAbsent(lane, id -> Threads.pool("chunk-demand", DEMANDS_AT_ONCE));
    boolean backlog = pool.getActiveCount() + pool.getQueue().size() >= DEMANDS_AT_ONCE;
    pool.execute(demand);
    if (backlog) {
      decided.thenRun(() -> pool.remove(demand));
    }
  }

  @Override
  public void close() {
    demands.values().forEach(ExecutorService::shutdownNow);
    hints.values().forEach(ExecutorService::shutdownNow);
  }
}
