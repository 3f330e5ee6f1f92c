package dev.tidemark.cli.local;

import dev.tidemark.cli.support.Scratch;
import dev.tidemark.coordinator.Coordinator;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.worker.Worker;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.Machine;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator and one worker inside this process, for a run without {@code --cluster}. They are
 * the same code as on real machines, and talk over the same sockets.
 *
 * <p>Three slow things overlap: the coordinator and the runners start from the moment of
 * construction, while the caller reads the spec and submits it.
 */
public final class EmbeddedCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The coordinator could not go on, which says nothing of the pipeline. */
  public static final class Stopped extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Stopped(String why, Throwable cause) {
      super(why + ". Name a folder with more room in TMPDIR.", cause);
    }
  }

  private final Scratch scratch;
  private final Launcher launcher;
  private final Future<List<Slot>> early;
  private final Future<CoordinatorConfig> config;
  private final Future<ClusterClient> client;
  private final CompletableFuture<String> url = new CompletableFuture<>();
  private volatile @Nullable String failure;
  private volatile boolean isSubmitted;

  /** No more runners than {@code mostRunners} are started before there is a plan. */
  public EmbeddedCluster(Scratch scratch, Launcher launcher, int mostRunners) {
    this.scratch = scratch;
    this.launcher = launcher;
    early = scratch.inBackground("runners-start", () -> startEarly(mostRunners));
    config = scratch.inBackground("credentials", this::makeCredentials);
    client = scratch.inBackground("coordinator-start", this::startCoordinator);
    Future<?> unused = scratch.inBackground("witnesses", this::stateOneMachine);
  }

  /** No trial waits for this: a failure that comes first is confirmed once it has been said. */
  private Trust stateOneMachine() {
    Threads.await(client);
    return connect(ClusterSetup.ADMIN)
        .administration()
        .access()
        .change(Trust.Change.toWitnesses(1));
  }

  /**
   * Starts a worker for one commit in the background.
   *
   * @return a future that throws BadInputException if the pipeline does not load
   */
  public Future<Worker> startWorker(Subject subject, RunnerPlan plan) {
    return scratch.inBackground(
        "worker-start",
        () -> {
          List<Slot> slots = slotsFor(plan);
          Subject copy = Subject.of(subject.specJson(), copies(subject.jars()));
          load(slots, copy, subject);
          if (!isSubmitted) {
            Threads.map("rehearse", slots.size(), slots, slot -> rehearse(slot, copy));
          }
          Threads.await(config);

          ClusterClient workerClient = connect(ClusterSetup.WORKER);
          return scratch.own(
              Worker.start("local", "local", workerClient, slots, commit -> copy, false));
        });
  }

  /** Until this is called, runners that are ready get on with what every trial needs. */
  public void runIsSubmitted() {
    isSubmitted = true;
  }

  private static boolean rehearse(Slot slot, Subject subject) {
    try {
      slot.rehearse(subject);
      return true;
    } catch (IOException | InterruptedException leftToTheFirstTrial) {
      return false;
    }
  }

  private List<Slot> startEarly(int mostRunners) throws IOException {
    RunnerPlan guess = RunnerPlan.guess(mostRunners, Machine.current().cores());
    List<Slot> slots = newSlots(guess, guess.runners());
    for (Slot slot : slots) {
      slot.prestart();
    }
    return slots;
  }

  /** Keeps those of the early runners that the plan can use. */
  private List<Slot> slotsFor(RunnerPlan plan) {
    List<Slot> started = Threads.await(early);
    int kept = plan.lifespan() == Lifespan.BRIEF ? Math.min(plan.runners(), started.size()) : 0;
    Slot.closeAll(started.subList(kept, started.size()));
    return Stream.concat(
            started.stream().limit(kept), newSlots(plan, plan.runners() - kept).stream())
        .toList();
  }

  private List<Slot> newSlots(RunnerPlan plan, int count) {
    Launcher tuned = launcher.withLifespan(plan.lifespan());
    List<Slot> slots = Stream.generate(() -> new Slot(tuned)).limit(count).toList();
    scratch.own(() -> Slot.closeAll(slots));
    return slots;
  }

  private static void load(List<Slot> slots, Subject copy, Subject original) {
    try {
      Threads.map("open", slots.size(), slots, slot -> open(slot, copy));
    } catch (BadInputException refusal) {
      String message = String.valueOf(refusal.getMessage());
      for (int i = 0; i < copy.jars().size(); i++) {
        message = message.replace(copy.jars().get(i), original.jars().get(i));
      }
      throw new BadInputException(message, refusal);
    }
  }

  /** Why the coordinator stopped, if it has. Calls to it then fail. */
  public Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  public ClusterClient client() {
    return Threads.await(client);
  }

  private CoordinatorConfig makeCredentials() throws IOException {
    Path folder = scratch.resolve("cluster");
    Member member = ClusterSetup.loopbackMembers(1).get(0);
    ClusterSetup.create(folder, List.of(member));
    return CoordinatorConfig.read(ClusterSetup.coordinatorFile(folder, member.id()));
  }

  private ClusterClient startCoordinator() throws IOException {
    LoopbackCoordinator started =
        LoopbackCoordinator.start(Threads.await(config), scratch.resolve("coordinator"));
    Coordinator coordinator = scratch.own(started.coordinator());
    url.complete(started.url());
    ClusterClient connected = connect(ClusterSetup.CLIENT);
    // There is no other coordinator to wait for, as after a full disk.
    Future<?> unused =
        coordinator.failure().thenAccept(why -> failure = why).thenRun(connected::close);
    return connected;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private ClusterClient connect(String credential) {
    Path file = scratch.resolve("cluster").resolve(credential);
    ClusterClient connected = scratch.own(new ClusterClient(ClusterFile.read(file), PATIENCE));
    url.thenAccept(connected::turnTo);
    return connected;
  }

  /** People rebuild their jars while a run goes on, and runners read classes as they need them. */
  private List<Path> copies(List<String> jars) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Path jar : jars.stream().map(Path::of).toList()) {
      Path folder = Files.createDirectory(scratch.resolve("jar-" + copies.size()));
      copies.add(Files.copy(jar, folder.resolve(jar.getFileName())));
    }
    return copies;
  }

  private static List<String> open(Slot slot, Subject subject) {
    try {
      return slot.open(subject);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException anotherFailedFirst) {
      return List.of();
    }
  }
}
