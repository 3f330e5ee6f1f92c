package dev.tidemark.faultsuite.load;

import dev.tidemark.faultsuite.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Everyone who uses the cluster: submitters, readers, stub workers and perhaps real ones. */
public final class Load {
  private static final int STUBS = 6;
  private static final int SUBMITTERS = 6;

  private final Calls calls;
  private final Reader reader;
  private final ClientLoops loops;
  private final Random random;
  private final List<StubWorker> stubs = new ArrayList<>();
  private @Nullable RealWork real;

  /**
   * @param folder holds the cluster's credentials
   */
  public Load(History history, Path folder, Supplier<List<String>> urls, long seed) {
    calls = new Calls(history, folder, urls);
    reader = new Reader(calls);
    loops = new ClientLoops(history);
    random = new Random(seed);
  }

  public void startStubs(int verdictsPerSecond) {
    for (int i = 0; i < STUBS; i++) {
      stubs.add(
          new StubWorker(calls, "stub-" + i, verdictsPerSecond / STUBS, false, random.nextLong()));
    }
    stubs.add(new StubWorker(calls, "stub-broken", 1, true, random.nextLong()));
    stubs.forEach(stub -> stub.start(loops));
    for (int i = 0; i < SUBMITTERS; i++) {
      loops.repeat(
          "submissions",
          new Submitter(calls, reader, "ci" + i, verdictsPerSecond, random.nextLong())::submitOne);
    }
    reader.start(loops);
    loops.repeat("stub worker faults", this::disturb);
  }

  public void startReaders() {
    reader.startOnNewestRuns(loops);
  }

  public void startReal(Path home, int workers) throws IOException, InterruptedException {
    real = new RealWork(calls, reader, home, workers, random.nextLong());
    real.start(loops);
  }

  /** A pause outlasts the leases. At most two overlap, so several sound workers are always left. */
  private void disturb() throws InterruptedException {
    Thread.sleep(4_000);
    StubWorker stub = stubs.get(random.nextInt(STUBS));
    if (random.nextInt(4) == 0) {
      stub.restart();
    } else {
      stub.pause(4_500 + random.nextInt(3_000));
    }
  }

  /** After this, nothing can compute a lost verdict again. */
  public void stop() throws InterruptedException {
    loops.stop();
    stubs.forEach(StubWorker::close);
    if (real != null) {
      real.stop();
    }
  }

  public void readEverything() {
    reader.readEverything();
  }

  /** Call it last, since its workers' reports are not recorded. */
  public void gateFlinkExample(Path home) throws IOException, InterruptedException {
    new FlinkGate(calls, home).run();
  }

  public void replay(Path home) throws IOException, InterruptedException {
    if (real != null) {
      real.replay(home);
    }
  }
}
