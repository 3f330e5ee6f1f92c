package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four tasks each take a step a second, and read a clock twice in it. */
class TaskClocksTest {
  private static final String JOB =
      """
      public static long[] system(long now) {
        return new long[] {System.currentTimeMillis(), System.currentTimeMillis()};
      }
      public static long[] dates(long now) {
        return new long[] {java.time.Instant.now().toEpochMilli(), java.time.Instant.now().toEpochMilli()};
      }
      public static long[] flink(long now) {
        var timers = new org.apache.flink.Timers(now);
        return new long[] {timers.currentProcessingTime(), timers.currentProcessingTime()};
      }
      public static long[] mixed(long now) {
        return new long[] {System.currentTimeMillis(), new org.apache.flink.Timers(now).currentProcessingTime()};
      }
      public static long[] nanos(long now) { return new long[] {System.nanoTime(), System.nanoTime()}; }
      public static long[] sleeping(long now) throws Exception {
        long before = System.currentTimeMillis();
        Thread.sleep(600);
        return new long[] {before, System.currentTimeMillis()};
      }
      static long time() { return System.currentTimeMillis(); }
      public static synchronized long[] locked(long now) { return new long[] {time(), time()}; }
      public static long[] lockedAfterSleep(long now) throws Exception {
        Thread.sleep(new java.util.Random().nextInt(100));
        synchronized (Job.class) { return new long[] {time(), time()}; }
      }
      static final java.util.concurrent.atomic.AtomicLong LAST = new java.util.concurrent.atomic.AtomicLong();
      public static long[] lockFree(long now) { return new long[] {LAST.updateAndGet(last -> time()), time()}; }
      static final java.util.function.LongSupplier CLOCK = System::currentTimeMillis;
      public static synchronized long[] supplied(long now) { return new long[] {CLOCK.getAsLong(), CLOCK.getAsLong()}; }
      static final org.apache.ids.Ids IDS = new org.apache.ids.Ids();
      public static long[] inALibrary(long now) throws Exception {
        Thread.sleep(new java.util.Random().nextInt(100));
        return new long[] {IDS.next(), IDS.next()};
      }
      public static long[] byALibrarysClock(long now) { return new long[] {org.apache.ids.Keys.next(), org.apache.ids.Keys.next()}; }
      public static long[] besideALibrary(long now) { IDS.next(); return new long[] {time(), org.apache.ids.Ids.unlocked()}; }
      """;
  private static final String IDS =
      """
      public synchronized long next() { return unlocked(); }
      public static long unlocked() { return System.currentTimeMillis(); }""";
  private static final String KEYS =
      """
      interface Clock { long read(); }
      static final Clock CLOCK = Ids::unlocked;
      static final java.util.concurrent.atomic.AtomicLong LAST = new java.util.concurrent.atomic.AtomicLong();
      public static long next() { long now = CLOCK.read(); LAST.compareAndSet(LAST.get(), now); return now; }""";
  private static final String TIMERS =
      "final long now; public Timers(long at) { now = at; } public long currentProcessingTime() { return now; }";

  /** Each less the simulator's time. */
  private record Reads(long first, long second) {
    long apart() {
      return second - first;
    }
  }

  private static Path jar;

  @BeforeAll
  static void compile(@TempDir Path folder) throws Exception {
    jar =
        Compiled.jar(
            folder,
            "com.example.Job",
            JOB,
            "org.apache.flink.Timers",
            TIMERS,
            "org.apache.ids.Ids",
            IDS,
            "org.apache.ids.Keys",
            KEYS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"system", "dates", "flink", "mixed"})
  void aMillisecondSometimesEndsBetweenTwoReads(String method) {
    List<Reads> reads = readsOf(method);

    assertThat(reads)
        .containsOnly(new Reads(0, 0), new Reads(0, 1), new Reads(1, 1))
        .isEqualTo(readsOf(method));
    assertThat(inOrder(reads)).isSorted();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "locked",
        "lockedAfterSleep",
        "lockFree",
        "supplied",
        "inALibrary",
        "byALibrarysClock"
      })
  void codeThatTasksShareNeverSeesTheClockGoBack(String method) {
    assertThat(inOrder(readsOf(method, 2))).isSorted();
  }

  @Test
  void otherCodeSeesTheSecondMachineAhead() {
    assertThat(readsOf("system", 2)).map(Reads::first).containsOnly(0L, 1L, 50L, 51L);
  }

  @Test
  void aLibrarysLockMovesNoTasksClock() {
    assertThat(readsOf("besideALibrary", 2))
        .allMatch(reads -> reads.apart() == 0)
        .map(Reads::first)
        .contains(0L, 50L);
  }

  private static List<Long> inOrder(List<Reads> reads) {
    List<Long> times = new ArrayList<>();
    for (int step = 0; step < reads.size(); step++) {
      long now = step / 4 * 1_000L;
      times.addAll(List.of(now + reads.get(step).first, now + reads.get(step).second));
    }
    return times;
  }

  @Test
  void noWorkTakesNoTime() {
    assertThat(readsOf("nanos")).allMatch(reads -> reads.apart() > 0);
  }

  @Test
  void aSleepHoldsUpItsOwnTask_untilTheSimulatorHasCaughtUp() {
    assertThat(readsOf("sleeping"))
        .allMatch(reads -> (reads.first == 0 || reads.first == 1) && reads.apart() >= 600);
  }

  private static List<Reads> readsOf(String method) {
    return readsOf(method, 1);
  }

  private static List<Reads> readsOf(String method, int parallelism) {
    AtomicLong clock = new AtomicLong();
    try (Sandbox sandbox = Sandbox.open(List.of(jar), Probes.jdkOnly())) {
      MachineSetup plain = MachineSetup.PLAIN;
      sandbox.use(
          new MachineSetup(
              plain.zone(), plain.locale(), plain.charset(), plain.properties(), true));
      return sandbox.runTrial(
          1, clock::get, loader -> takeSteps(loader, method, parallelism, clock));
    }
  }

  private static List<Reads> takeSteps(
      ClassLoader loader, String method, int parallelism, AtomicLong clock) {
    List<Reads> all = new ArrayList<>();
    try {
      for (int step = 0; step < 200; step++) {
        long now = clock.addAndGet(step % 4 == 0 ? 1_000 : 0);
        Sandbox.enterTask(step % 4, step % parallelism, 0, null);
        long[] read =
            (long[])
                loader.loadClass("com.example.Job").getMethod(method, long.class).invoke(null, now);
        Sandbox.leaveTask();
        all.add(new Reads(read[0] - now, read[1] - now));
      }
      return all;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(method, e);
    }
  }
}
