package dev.tidemark.worker.supervision;

import dev.tidemark.explain.evidence.Inspection;
import dev.tidemark.explain.evidence.Lab;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.sim.spi.Hazard;
import dev.tidemark.sim.spi.JobSketch;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Reply;
import dev.tidemark.worker.runner.Request;
import dev.tidemark.worker.runner.Subject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A place where one trial runs at a time, in a succession of runners. A runner serves one subject,
 * so that nothing which one job leaves in a JVM can reach another. It is kept for as long as
 * possible, since compiled code is worth more than a trial costs.
 *
 * <p>A trial that wrecks its runner is blamed only if it was the first in that runner. Otherwise it
 * gets a second try in a new one, so it never pays for what another left behind. One that lacks
 * memory is tried in ever larger runners, which last for that trial alone. It is blamed only once
 * it has had all that the worker offers, whatever was free at the time.
 */
public final class Slot implements AutoCloseable, MemoryLedger.Holder {
  /** A runner this close to its resident limit is replaced between trials, not during one. */
  private static final double RETIREMENT_SHARE = 0.9;

  private static final int MOST_STALE_PATCHES = 2;

  /** A warm runner that waits while a clean one, or another subject's, has its place. */
  private record Parked(Runner runner, int process, Subject subject) {}

  private final Filling filling;
  private final Launcher launcher;
  private final RunnerMemory memory;
  private final boolean mixesSubjects;
  private volatile @Nullable Runner runner;
  private volatile boolean closed;
  private @Nullable Subject lastSubject;
  private StartCause causeOfNext = StartCause.FIRST;
  private boolean used;
  private boolean awaited;

  /** Whether the runner has loaded more than one subject. */
  private boolean shared;

  private boolean lastWasShared;
  private volatile @Nullable Parked parked;
  private boolean othersMayBeCause;
  private boolean lastWasLean;
  private volatile int process = ThreadLocalRandom.current().nextInt();
  private int lastProcess;
  private @Nullable Reads lastReads;

  public Slot(Launcher launcher) {
    this(launcher, JarFiller.NONE);
  }

  public Slot(Launcher launcher, JarFiller filler) {
    this(launcher, filler, false);
  }

  private Slot(Launcher launcher, JarFiller filler, boolean mixesSubjects) {
    this.mixesSubjects = mixesSubjects;
    filling = new Filling(filler);
    this.launcher = launcher;
    memory = launcher.memory();
  }

  /** For the many settings of a job, whose verdicts are not saved. They share a runner. */
  public static Slot forVariants(Launcher launcher) {
    return new Slot(launcher, JarFiller.NONE, true);
  }

  public Launcher launcher() {
    return launcher;
  }

  /** Whether trials would wait for a runner that starts from now on. */
  public synchronized void setAwaited(boolean trialsWait) {
    awaited = trialsWait;
  }

  /** Starts a runner if there is none, and returns its process id without waiting for it. */
  public long prestart() throws IOException {
    return liveRunner(launcher, memory.usualHeapMebibytes()).pid();
  }

  /**
   * Has a new runner work on the release's own jobs until the next request, whose subject it then
   * serves. The last subject's runner waits beside it, if the machine has room. A slot that is
   * short of memory, or has such a runner already, does nothing.
   */
  public synchronized void warmUp(Request.WarmUp jobs) throws IOException {
    int heapMebibytes = memory.usualHeapMebibytes();
    if (memory.heap(heapMebibytes, Lifespan.LASTING).isLean() || (used && lastSubject == null)) {
      return;
    }
    park(StartCause.WARM_UP);
    // The examples' own code is not worth compiling sooner than a commit's is.
    liveRunner(launcher.awaited(), heapMebibytes).warmUp(jobs);
    used = true;
  }

  /** From any thread, holds the runner's warm-up where it is, or lets it go on. */
  public void pauseWarmUp(boolean holds) {
    Runner current = runner;
    if (current != null) {
      current.pauseWarmUp(holds);
    }
  }

  /** Loads the pipeline and describes it. Throws BadInputException if it cannot be run. */
  public List<String> open(Subject subject) throws IOException, InterruptedException {
    Reply reply = ask(subject, new Request.Open(subject));
    if (reply instanceof Reply.Opened opened) {
      return opened.description();
    }
    throw refusal(reply);
  }

  /** Uses time in which no trial is known yet. If it goes wrong, the first trial will say so. */
  public void rehearse(Subject subject) throws IOException, InterruptedException {
    if (!(ask(subject, new Request.Rehearse(subject)) instanceof Reply.Opened)) {
      retire(StartCause.WRECKED);
    }
  }

  /** Reads the job's graph. Throws BadInputException if its main method makes none. */
  public JobSketch sketch(Subject subject, List<JobSketch.Sample> samples)
      throws IOException, InterruptedException {
    Reply reply = ask(subject, new Request.Sketch(subject, samples));
    if (reply instanceof Reply.Sketched sketched) {
      return sketched.sketch();
    }
    throw refusal(reply);
  }

  /** The hazards that apply to a job, as one trial shows them. */
  public List<Hazard> survey(Subject subject, long seed) throws IOException, InterruptedException {
    Reply reply = ask(subject, new Request.Survey(subject, seed));
    if (reply instanceof Reply.Surveyed surveyed) {
      return surveyed.survey().hazards();
    }
    throw refusal(reply);
  }

  /** As {@link #run}, with the hazards that the trial has shown. */
  public Harness.Survey runAndSurvey(Subject subject, long seed)
      throws IOException, InterruptedException {
    Reply reply = ask(subject, new Request.Survey(subject, seed));
    return reply instanceof Reply.Surveyed surveyed
        ? surveyed.survey()
        : new Harness.Survey(verdict(seed, reply), List.of());
  }

  /** Its cause is an OutOfMemoryError if a larger heap might load the pipeline. */
  private BadInputException refusal(Reply reply) {
    if (reply instanceof Reply.Dying dying && dying.lackedMemory()) {
      return new BadInputException(
          "The pipeline could not be loaded in %d MiB of heap. Give it more, with --heap: %s"
              .formatted(memory.mostHeapMebibytes(), dying.reason()),
          new OutOfMemoryError("in a runner"));
    }
    return new BadInputException(
        reply instanceof Reply.Refused refused
            ? refused.message()
            : "The pipeline could not be loaded: " + ((Reply.Dying) reply).reason());
  }

  /** Runs a trial. An IOException means that the machine failed, and there is no verdict. */
  public Verdict run(Subject subject, long seed) throws IOException, InterruptedException {
    Reply reply = ask(subject, new Request.Run(subject, seed));
    if (reply instanceof Reply.Cancelled) {
      throw new InterruptedIOException("the trial was cancelled");
    }
    lastReads = reply instanceof Reply.Judged judged ? judged.reads() : null;
    return verdict(seed, reply);
  }

  /** From another thread, makes {@link #run} of this seed throw after its current step. */
  public void cancel(long seed) {
    Runner current = runner;
    if (current != null) {
      current.cancel(seed);
    }
  }

  /** Runs a trial and keeps its trace, inputs and outputs in the folder. */
  public Verdict record(Subject subject, long seed, Path folder)
      throws IOException, InterruptedException {
    String absolute = folder.toAbsolutePath().toString();
    return verdict(seed, ask(subject, new Request.Keep(subject, seed, absolute)));
  }

  /** For shrinking and explaining a seed. A failure of the machine is thrown unchecked. */
  public Lab lab(Subject subject, long seed) {
    return question -> {
      try {
        Reply reply = ask(subject, new Request.Inspect(subject, seed, question));
        return reply instanceof Reply.Inspected inspected
            ? inspected.answer()
            : Inspection.of(verdict(seed, reply));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted");
      }
    };
  }

  /** The logical progress of the current trial. */
  public long steps() {
    Runner current = runner;
    return current == null ? 0 : current.steps();
  }

  /** A random name for the runner that will take the next request. */
  public int process() {
    return process;
  }

  /** The name of the runner that gave the last answer, which may have ended since. */
  public int lastProcess() {
    return lastProcess;
  }

  /** What the last {@link #run}'s runner had read of the jars, if that is known. */
  public @Nullable Reads lastReads() {
    return lastReads;
  }

  /** Whether the runner that gave the last answer had run anything before. */
  public boolean lastWasShared() {
    return lastWasShared;
  }

  /** Ends the current runner. The next request starts another. */
  public void retire() {
    retire(StartCause.SECOND_OPINION);
  }

  private synchronized void retire(StartCause cause) {
    Runner current = runner;
    if (current != null) {
      vacate(cause);
      current.close();
    }
  }

  private void vacate(StartCause cause) {
    causeOfNext = cause;
    runner = null;
    process = ThreadLocalRandom.current().nextInt();
    lastSubject = null;
    used = false;
    shared = false;
  }

  /** Until {@link #rejoin}, requests go to a runner that has run no trial. */
  public synchronized void isolate(Subject subject) {
    if (used || hasLoadedOtherThan(subject)) {
      park(StartCause.CLEAN_TRIAL);
    }
  }

  public synchronized void rejoin() {
    Parked warm = unparkIfOf(lastSubject);
    if (warm != null) {
      retire(StartCause.CLEAN_TRIAL);
      resume(warm);
    }
  }

  /** Leaves the slot with a runner that has loaded no other subject, or with none. */
  private synchronized void turnTo(Subject subject) {
    if (!mixesSubjects && (hasLoadedOtherThan(subject) || isParked(subject))) {
      Parked warm = unparkIfOf(subject);
      park(StartCause.OTHER_COMMIT);
      if (warm != null) {
        resume(warm);
      }
    }
  }

  /** The runner waits for its subject's next trial, if the machine has room for one more. */
  private void park(StartCause cause) {
    if (lastSubject == null) {
      retire(cause);
      return;
    }
    endParked();
    Runner current = runner;
    if (current != null && lastSubject != null && !closed && memory.reserveSpare()) {
      parked = new Parked(current, process, lastSubject);
      vacate(cause);
    } else {
      retire(cause);
    }
  }

  private void resume(Parked warm) {
    runner = warm.runner;
    process = warm.process;
    lastSubject = warm.subject;
    used = true;
  }

  /** Whether the subject's own runner has made way for one that has only warmed up. */
  private boolean isParked(Subject subject) {
    Parked warm = parked;
    return lastSubject == null && used && warm != null && warm.subject.equals(subject);
  }

  private @Nullable Parked unparkIfOf(@Nullable Subject subject) {
    Parked warm = parked;
    return warm != null && warm.subject.equals(subject) ? unpark() : null;
  }

  private synchronized @Nullable Parked unpark() {
    Parked warm = parked;
    if (warm != null) {
      parked = null;
      memory.releaseSpare();
    }
    return warm;
  }

  private void endParked() {
    Parked warm = unpark();
    if (warm != null) {
      warm.runner.close();
    }
  }

  private boolean hasLoadedOtherThan(Subject subject) {
    return shared || (lastSubject != null && !subject.equals(lastSubject));
  }

  /** Ends the current trial from another thread, which makes its caller throw. */
  @Override
  public void interrupt() {
    Parked warm = parked;
    if (warm != null) {
      warm.runner.kill();
    }
    Runner current = runner;
    if (current != null) {
      current.kill();
    }
  }

  @Override
  public long residentMebibytes() {
    Runner current = runner;
    Parked warm = parked;
    return (current == null ? 0 : current.residentMebibytes())
        + (warm == null ? 0 : warm.runner.residentMebibytes());
  }

  private Reply ask(Subject subject, Request request) throws IOException, InterruptedException {
    int heapMebibytes = memory.usualHeapMebibytes();
    Launcher starter = launcher;
    int stalePatches = 0;
    turnTo(subject);
    while (true) {
      try {
        Reply reply = askWith(starter, heapMebibytes, subject, request);
        Wreck wreck = Wreck.in(reply).orElse(null);
        if (wreck == null) {
          return reply;
        }
        if (wreck.lackedMemory()) {
          endParked();
        }
        Optional<Integer> more =
            wreck.lackedMemory() ? memory.moreThan(heapMebibytes) : Optional.empty();
        heapMebibytes = more.orElse(heapMebibytes);
        boolean lastResort = wreck.lackedMemory() && heapMebibytes == memory.mostHeapMebibytes();
        if (lastResort && (more.isPresent() || !lastWasLean)) {
          // How another heap is divided depends on what was free, and so would what fits in it.
          starter = launcher.withLeanHeaps();
        } else if (more.isEmpty() && !othersMayBeCause) {
          if (wreck.lackedMemory() && !lastResort && !wreck.failed()) {
            throw new MemoryTakenException(
                heapMebibytes, memory.mostHeapMebibytes(), wreck.reason());
          }
          return reply;
        }
      } catch (StalePatchException stale) {
        if (++stalePatches > MOST_STALE_PATCHES) {
          throw stale;
        }
      } catch (CrowdedException crowded) {
        endParked();
        starter = launcher.withLeanHeaps();
      }
    }
  }

  /** One try, after which a runner is left only if it is fit for any other request. */
  private Reply askWith(Launcher starter, int heapMebibytes, Subject subject, Request request)
      throws IOException, InterruptedException {
    boolean keep = false;
    StartCause cause = StartCause.MACHINE;
    try {
      memory.ledger().claim(this, memory.claimFor(heapMebibytes));
      Runner current = runnerFor(starter, heapMebibytes, subject);
      if (!subject.equals(lastSubject)) {
        filling.prepare(subject);
        current.give(subject.jars());
      }
      shared = hasLoadedOtherThan(subject);
      othersMayBeCause = used || shared;
      lastWasShared = othersMayBeCause;
      used =
          othersMayBeCause
              || !(request instanceof Request.Open || request instanceof Request.Rehearse);
      lastSubject = subject;
      lastProcess = process;
      lastWasLean = current.isLean();
      Reply reply = filling.ask(current, request);
      ReleaseWatch.requireUnchanged();
      if (request instanceof Request.Keep kept) {
        current.handOver(Path.of(kept.folder()));
      }
      if (reply instanceof Reply.DiskFailed failed) {
        throw new MachineException(failed.message());
      }
      if (!wentWell(reply)) {
        current.checkDisk();
      }
      Optional<Wreck> wreck = Wreck.in(reply);
      if (wreck.isPresent() && wreck.get().wasRefusedBySystem() && !wreck.get().failed()) {
        throw new MachineException(wreck.get().reason());
      }
      keep = wreck.isEmpty() && heapMebibytes == memory.usualHeapMebibytes();
      cause = wreck.map(Wreck::lackedMemory).orElse(true) ? StartCause.MEMORY : StartCause.WRECKED;
      return reply;
    } catch (CrowdedException crowded) {
      cause = StartCause.MEMORY;
      throw crowded;
    } catch (MachineException failure) {
      Runner current = runner;
      cause = current != null && current.wasKilled() ? StartCause.CANCELLED : cause;
      throw failure;
    } finally {
      if (keep) {
        memory.ledger().rest(this);
      } else {
        retire(cause);
        memory.ledger().release(this);
      }
    }
  }

  private Runner runnerFor(Launcher starter, int heapMebibytes, Subject subject)
      throws IOException {
    Runner current = liveRunner(starter, heapMebibytes);
    if (lastSubject != null
        && !subject.equals(lastSubject)
        && current.residentMebibytes() > current.limits().residentMebibytes() * RETIREMENT_SHARE) {
      retire(StartCause.MEMORY);
      return liveRunner(starter, heapMebibytes);
    }
    return current;
  }

  private synchronized Runner liveRunner(Launcher starter, int heapMebibytes) throws IOException {
    if (closed) {
      throw new MachineException("the worker is stopping");
    }
    Runner current = runner;
    if (current == null || !current.isAlive()) {
      // The ledger ends an idle runner whose memory another needs.
      retire(current != null && current.wasKilled() ? StartCause.MEMORY : StartCause.MACHINE);
      RunnerLog.starts(causeOfNext, heapMebibytes, launcher.lifespan());
      current = (awaited ? starter.awaited() : starter).start(heapMebibytes);
      runner = current;
    }
    return current;
  }

  private static boolean wentWell(Reply reply) {
    return reply instanceof Reply.Opened
        || reply instanceof Reply.Inspected
        || (reply instanceof Reply.Judged judged && judged.verdict().outcome() == Outcome.PASS);
  }

  /** Fail beats inconclusive: a disagreement that was seen before the end still counts. */
  private static Verdict verdict(long seed, Reply reply) {
    if (reply instanceof Reply.Judged judged) {
      return judged.verdict();
    }
    if (reply instanceof Reply.Refused refused) {
      return Verdict.inconclusive(seed, new Ending(Ending.Kind.REFUSED, refused.message()));
    }
    Reply.Dying dying = (Reply.Dying) reply;
    Verdict failure = dying.failure();
    return failure == null
        ? Verdict.inconclusive(seed, dying.reason())
        : failure.endedBy(new Ending(Ending.Kind.STOPPED, dying.reason()));
  }

  /** Signals every runner before it waits for any. */
  public static void closeAll(List<Slot> slots) {
    for (Slot slot : slots) {
      slot.closed = true;
      slot.interrupt();
    }
    slots.forEach(Slot::close);
  }

  @Override
  public void close() {
    closed = true;
    endParked();
    retire();
    memory.ledger().release(this);
  }
}
