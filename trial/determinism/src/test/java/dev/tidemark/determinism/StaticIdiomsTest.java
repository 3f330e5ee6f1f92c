package dev.tidemark.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each idiom is a function of which four tasks have a copy. The racy ones have right twins. */
class StaticIdiomsTest {
  private static final String IDIOMS =
      """
      RacyThis: static final SDF F = new SDF();
        Object map(int n) { synchronized (this) { return F.format(n); } }

      RacyOwnMonitor: static final SDF F = new SDF(); final Object lock = new Object();
        Object map(int n) { synchronized (lock) { return F.format(n); } }

      RacyOwnLock: static final SDF F = new SDF(); final LOCK lock = new LOCK();
        Object map(int n) { lock.lock(); try { return F.format(n); } finally { lock.unlock(); } }

      RacyRecordsMonitor: static final SDF F = new SDF();
        Object map(Object n) { synchronized (n) { return F.format(n); } }

      RacyAfterTheLock: static final SDF F = new SDF();
        Object map(int n) { SDF own; synchronized (F) { own = F; } return own.format(n); }

      RacyTwoLocks: static final SDF F = new SDF();
        static synchronized Object odd(int n) { return F.format(n); }
        Object even(int n) { synchronized (F) { return F.format(n); } }
        Object map(int n) { return n % 2 == 0 ? even(n) : odd(n); }

      RacySingleton: static SDF F;
        static synchronized SDF get() { if (F == null) F = new SDF(); return F; }
        Object map(int n) { return get().format(n); }

      RacyCheckedTwice: static volatile SDF F;
        static SDF get() { if (F == null) synchronized (SDF.class) { if (F == null) F = new SDF(); } return F; }
        Object map(int n) { return get().format(n); }

      RacyCachedFormat: static final MAP<String, SDF> F = new MAP<>();
        static synchronized SDF get() { return F.computeIfAbsent("s.S", p -> new SDF(p)); }
        Object map(int n) { return get().format(n); }

      RacyMemo: static String F;
        Object map(int n) { if (F == null || !F.equals("" + n)) F = "" + n; return F; }

      RacyFirstLoads: static volatile String F;
        int index; int getIndexOfThisSubtask() { return index; }
        void open(int task) { index = task; if (F == null && getIndexOfThisSubtask() == 0) F = "rates"; }
        Object map(int n) { return F.length(); }

      RacyFirstLoadsByHelper: static volatile String F;
        static synchronized void load() { if (F == null) F = "rates"; }
        void open(int task) { if (task == 0) load(); }
        Object map(int n) { return F == null ? 0 : F.length(); }

      RacyWipedArray: static final long[] F = new long[2];
        Object map(int n) { F[0] = n + 1; long twice = 2 * F[0]; F[0] = 0; return twice; }

      RightMonitor: static final SDF F = new SDF();
        Object map(int n) { synchronized (F) { return F.format(n); } }

      RightClassMonitor: static final SDF F = new SDF();
        static synchronized Object odd(int n) { return F.format(n); }
        Object even(int n) { synchronized (RightClassMonitor.class) { return F.format(n); } }
        Object map(int n) { synchronized (getClass()) { return F.format(n) + odd(n) + even(n); } }

      RightLock: static final SDF F = new SDF(); static final LOCK L = new LOCK(); final LOCK lock = L;
        Object map(int n) { lock.lock(); try { return F.format(n); } finally { lock.unlock(); } }

      RightSingletonsMonitor: static final SDF F = new SDF();
        static final RightSingletonsMonitor ONE = new RightSingletonsMonitor();
        Object text(int n) { synchronized (this) { return F.format(n); } }
        Object map(int n) { return ONE.text(n); }

      RightSingleton: static SDF F;
        static synchronized SDF get() { if (F == null) { F = new SDF(); F.setLenient(false); } return F; }
        Object map(int n) { SDF format = get(); synchronized (format) { return format.format(n); } }

      RightCopy: static final SDF F = new SDF();
        static synchronized SDF copy(int n) { F.format(n); return (SDF) F.clone(); }
        Object map(int n) { return copy(n).format(n); }

      RightCache: static final MAP<Integer, java.util.Map<Integer, Integer>> F = new MAP<>();
        static synchronized java.util.Map<Integer, Integer> get(int n) { return F.computeIfAbsent(n, k -> java.util.Map.of(k, k)); }
        Object map(int n) { return get(n).get(n); }

      RightMemo: static volatile String F;
        Object map(int n) { String last = F; if (last == null || !last.equals("" + n)) F = last = "" + n; return last; }

      RightLockedMemo: static String F;
        static synchronized Object map(int n) { if (F == null || !F.equals("" + n)) F = "" + n; return F; }

      RightRefresh: static volatile String F;
        Object map(int n) { if (F == null || n % 2 == 0) F = new String("rates"); return F; }

      RightFirstLogs: static volatile String F;
        int index; int getIndexOfThisSubtask() { return index; }
        void open(int task) { index = task; if (getIndexOfThisSubtask() == 0) toString(); if (F == null) F = "rates"; }
        Object map(int n) { return F.length(); }

      RightEachLoads: static volatile String F;
        static synchronized void load() { if (F == null) F = "rates"; }
        void open(int task) { if (F == null) load(); }
        Object map(int n) { return F.length(); }

      RightWipedArray: static final long[] F = new long[2];
        static synchronized Object map(int n) { F[0] = n + 1; long twice = 2 * F[0]; F[0] = 0; return twice; }
      """;

  private static Path jar;

  static Stream<String> names() {
    return Stream.of(IDIOMS.split("\n\n", -1)).map(idiom -> idiom.split(":", 2)[0]);
  }

  @BeforeAll
  static void compile(@TempDir Path folder) throws Exception {
    List<String> classes = new ArrayList<>();
    for (String idiom : IDIOMS.split("\n\n", -1)) {
      String[] parts = idiom.split(":", 2);
      classes.add("com.example." + parts[0]);
      classes.add(
          parts[1]
                  .replace("SDF", "java.text.SimpleDateFormat")
                  .replace("LOCK", "java.util.concurrent.locks.ReentrantLock")
                  .replace("MAP", "java.util.HashMap")
              + " public void turn(int n) { %s map(n); }"
                  .formatted(idiom.contains("open(") ? "if (n < 4) open(n);" : ""));
    }
    jar = Compiled.jar(folder, classes.toArray(String[]::new));
  }

  @ParameterizedTest
  @MethodSource("names")
  void onlyARacyOneIsNamed(String name) {
    try (Sandbox sandbox = Sandbox.open(List.of(jar), Probes.jdkOnly())) {
      Map<String, String> found = sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, name));

      assertThat(found.keySet())
          .containsExactlyElementsOf(name.startsWith("Racy") ? List.of(name + ".F") : List.of());
    }
  }

  private static Map<String, String> takeTurns(ClassLoader loader, String name) {
    try {
      Class<?> type = loader.loadClass("com.example." + name);
      List<Object> copies = new ArrayList<>();
      for (int turn = 0; turn < 400; turn++) {
        Sandbox.enterTask(0, turn % 4, 0);
        if (turn < 4) {
          copies.add(type.getConstructor().newInstance());
        }
        type.getMethod("turn", int.class).invoke(copies.get(turn % 4), turn);
        Sandbox.leaveTask();
      }
      return Sandbox.sharedStatics();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  @Test
  void aRaceDeepInALargeCollectionIsNotSeen(@TempDir Path folder) throws Exception {
    String code =
        """
      static final StringBuilder[] F = new StringBuilder[100];
      static { F[99] = new StringBuilder(); }
      public void turn(int n) { F[99].append(n); }
      """;
    Path job = Compiled.jar(folder, "com.example.Job", code);
    try (Sandbox sandbox = Sandbox.open(List.of(job), Probes.jdkOnly())) {
      Map<String, String> found = sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, "Job"));

      assertThat(found).as("expected to fail: races-beyond-the-sample").isEmpty();
    }
  }
}
