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
import org.junit.jupiter.params.provider.ValueSource;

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

      RacyBetweenMonitors: static final SDF F = new SDF();
        void map(int n) { synchronized (F) { F.format(n); } F.format(n); synchronized (F) { F.format(n); } }

      RacyBetweenLocks: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        void map(int n) { L.lock(); try { F.format(n); } finally { L.unlock(); } F.format(n); L.lock(); L.unlock(); }

      RacyInAHandler: static final SDF F = new SDF();
        void map(int n) {
          try { synchronized (F) { F.parse("?"); } } catch (java.text.ParseException e) { F.format(n); }
          synchronized (F) { F.format(n); } }

      RacyReadLock: static final SDF F = new SDF(); static final RW L = new RW();
        Object map(int n) { L.readLock().lock(); try { return F.format(n); } finally { L.readLock().unlock(); } }

      RacyFillUnderReadLock: static final MAP<Integer, Integer> F = new MAP<>(); static final HALF R = new RW().readLock();
        Object map(int n) { R.lock(); try { return F.computeIfAbsent(n, k -> k); } finally { R.unlock(); } }

      RacyHalvesOfTwoLocks: static final MAP<Integer, Integer> F = new MAP<>();
        static final RW A = new RW(), B = new RW(); static final HALF R = A.readLock(), W = B.writeLock();
        Object map(int n) {
          R.lock(); try { if (F.containsKey(n)) return F.get(n); } finally { R.unlock(); }
          W.lock(); try { return F.computeIfAbsent(n, k -> k); } finally { W.unlock(); } }

      RacyTableByHelpers: static final MAP<Integer, Integer> F = new MAP<>();
        static synchronized Integer find(int n) { return F.get(n); }
        static synchronized void keep(int n) { F.put(n, n); }
        Object second(int n) { return find(n - 1); }
        void first(int n) { keep(n); }
        void map(int n) { if (n % 2 == 0) first(n); else second(n); }

      RacyTotalByHelpers: static final MAP<Integer, Integer> F = new MAP<>();
        static synchronized Integer find(int n) { return F.get(n); }
        static synchronized void keep(int n, int sum) { F.put(n, sum); }
        void map(int n) { Integer sum = find(n % 3); keep(n % 3, sum == null ? n : sum + n); }

      RacyFarBuilder: static final StringBuilder[] F = new StringBuilder[100];
        static { F[99] = new StringBuilder(); }
        void map(int n) { F[99].append(n); }

      RacyFarElement: static final java.util.List<String> F = new java.util.ArrayList<>(java.util.Collections.nCopies(100, ""));
        void map(int n) { F.set(99, "" + n); }

      RacyFarObject: static class Link { Link next; int seen; } static final Link[] F = {new Link()};
        static { Link last = F[0]; for (int i = 0; i < 3_000; i++) last = last.next = new Link(); }
        void map(int n) { Link last = F[0]; while (last.next != null) last = last.next; last.seen++; }

      RightLargeTable: static class Row { int rate = 1; } static final MAP<Integer, Row> F = new MAP<>();
        static { for (int i = 0; i < 3_000; i++) F.put(i, new Row()); }
        Object map(int n) { return F.get(n).rate; }

      RightFarLazyValues: static class Row { String text; String text() { if (text == null) text = "a"; return text; } }
        static final Row[] F = new Row[400]; static { for (int i = 0; i < 400; i++) F[i] = new Row(); }
        Object map(int n) { return F[n].text(); }

      RightNestedMonitors: static final SDF F = new SDF(); static final Object L = new Object();
        Object map(int n) {
          synchronized (F) { if (n < 0) return ""; synchronized (L) { n++; } synchronized (F) { n++; }
            try { F.parse("?"); } catch (java.text.ParseException e) { F.format(n); } return F.format(n); } }

      RightLockTakenTwice: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        Object map(int n) {
          L.lock();
          try { L.lock(); try { F.format(n); } finally { L.unlock(); } return F.parse("?"); }
          catch (java.text.ParseException e) { return F.format(n); } finally { L.unlock(); } }

      RightReturnFromTwoHolds: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        Object map(int n) {
          L.lock();
          try { L.lock(); try { return F.parse("?"); } finally { L.unlock(); } }
          catch (java.text.ParseException e) { return F.format(n); } finally { L.unlock(); } }

      RacyAfterTwoHolds: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        void map(int n) { L.lock(); L.lock(); L.unlock(); L.unlock(); F.format(n); L.lock(); L.unlock(); }

      RacyAfterASecondTry: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        void map(int n) { if (n < 0 && L.tryLock()) { L.unlock(); return; } L.lock(); L.unlock(); F.format(n); }

      RightLockInALoop: static final SDF F = new SDF(); static final LOCK L = new LOCK(), M = new LOCK();
        void map(int n) {
          L.lock();
          try { for (int i = 0; i < 2; i++) { M.lock(); M.unlock(); F.format(n); L.unlock(); try { toString(); } finally { L.lock(); } } }
          finally { F.format(n); L.unlock(); } }

      RightEarlyReturn: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        Object map(int n) {
          if (!L.tryLock()) return "";
          try { return F.parse("?"); } catch (java.text.ParseException e) { return F.format(n); } finally { L.unlock(); } }

      RightReadWriteCache: static final MAP<Integer, Integer> F = new MAP<>();
        static final RW L = new RW(); static final HALF R = L.readLock(), W = L.writeLock();
        Object map(int n) {
          R.lock(); try { if (F.containsKey(n)) return F.get(n); } finally { R.unlock(); }
          W.lock(); try { return F.computeIfAbsent(n, k -> k); } finally { W.unlock(); } }

      RightDowngrade: static final MAP<Integer, Integer> F = new MAP<>(); static final RW L = new RW();
        Object map(int n) {
          L.readLock().lock();
          if (!F.containsKey(n)) {
            L.readLock().unlock(); L.writeLock().lock();
            try { F.put(n, n); L.readLock().lock(); } finally { L.writeLock().unlock(); } }
          try { return F.get(n); } finally { L.readLock().unlock(); } }

      RightCacheByHelpers: static final MAP<Integer, Integer> F = new MAP<>(); static final RW L = new RW();
        static Integer find(int n) { L.readLock().lock(); try { return F.get(n); } finally { L.readLock().unlock(); } }
        static void keep(int n) { L.writeLock().lock(); try { F.put(n, n); } finally { L.writeLock().unlock(); } }
        Object map(int n) { if (find(n) == null) keep(n); return n; }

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

      RightPrivateHelper: static final SDF F = new SDF();
        private static String text(int n) { return n > 9 ? text(n / 10) : F.format(n); }
        private static String twice(int n) { return text(n) + text(n); }
        static synchronized Object odd(int n) { return twice(n); }
        Object map(int n) { synchronized (RightPrivateHelper.class) { return odd(n) + text(n); } }

      RightHelperInACache: private static final SDF F = new SDF(); static final MAP<Integer, String> M = new MAP<>();
        static { setUp(); } private static void setUp() { F.setLenient(false); }
        static synchronized Object map(int n) { return M.computeIfAbsent(n, k -> F.format(k)); }

      RightCacheByPrivateHelper: static final MAP<Integer, Integer> F = new MAP<>();
        private static Integer find(int n) { return F.computeIfAbsent(n, k -> k); }
        static synchronized Object map(int n) { return find(n); }

      RacyHelperOnceUnlocked: static final SDF F = new SDF();
        private static String text(int n) { return F.format(n); }
        static synchronized Object odd(int n) { return text(n); }
        Object map(int n) { return n % 2 == 0 ? text(n) : odd(n); }

      RacyHelperUnderTwoLocks: static final SDF F = new SDF();
        private static String text(int n) { return F.format(n); }
        static synchronized Object odd(int n) { return text(n); }
        Object map(int n) { odd(n); synchronized (F) { return text(n); } }

      RacyHelperUnderReadLock: static final SDF F = new SDF(); static final RW L = new RW();
        private static String text(int n) { return F.format(n); }
        Object map(int n) { L.readLock().lock(); try { return text(n); } finally { L.readLock().unlock(); } }

      RacyHelperThatEscapes: private static final SDF F = new SDF();
        static synchronized java.util.function.IntFunction<String> text() { return n -> F.format(n); }
        Object map(int n) { return text().apply(n); }

      RacyHelperThatUnlocks: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        private static void text(int n) { L.unlock(); F.format(n); L.lock(); }
        void map(int n) { L.lock(); text(n); L.unlock(); }

      RacyHelperHandsItOut: static final StringBuilder F = new StringBuilder();
        private static Object text(int n) { F.setLength(0); return F.append(n); }
        static synchronized Object of(int n) { return text(n); }
        Object map(int n) { return of(n).toString(); }

      RacyHelperUnderKeysLock: static final SDF F = new SDF();
        private static String text(int n) { return F.format(n); }
        Object map(int n) { synchronized (String.valueOf(n).intern()) { return text(n); } }

      RacyHelperAfterAFailedTry: static final SDF F = new SDF(); static final LOCK L = new LOCK();
        private static String text(int n) { return F.format(n); }
        Object map(int n) { boolean got = L.tryLock(); try { return text(n); } finally { if (got) L.unlock(); } }

      RacyLoadedUnlessBusy: static final MAP<Integer, Integer> F = new MAP<>(); static final LOCK L = new LOCK();
        void open(int task) { if (L.tryLock()) try { if (F.isEmpty()) F.put(1, 1); } finally { L.unlock(); } }
        Object map(int n) { return F.get(n); }

      RacyLoadedAfterAClaim: static final MAP<Integer, Integer> F = new MAP<>(); static boolean claimed;
        void open(int task) { synchronized (F) { if (claimed) return; claimed = true; } synchronized (F) { F.put(1, 1); } }
        Object map(int n) { return F.get(n); }

      RacyLoadedByForce: static final MAP<Integer, Integer> F = new MAP<>();
        static synchronized void load(boolean force) { if (F.isEmpty() || force) { F.clear(); F.put(1, 1); } }
        void open(int task) { load(false); }
        Object map(int n) { if (n == 10_000) load(true); return F.get(n); }

      RacyClaimedBeforeTheGate: static final MAP<Integer, Integer> F = new MAP<>(); static boolean claimed;
        static synchronized void load() { if (F.isEmpty()) F.put(1, 1); }
        void open(int task) { synchronized (RacyClaimedBeforeTheGate.class) { if (claimed) return; claimed = true; } load(); }
        Object map(int n) { return F.get(n); }

      RacyLoadedAfterAReset: static final MAP<Integer, Integer> F = new MAP<>(); static boolean loaded;
        static synchronized void load() { if (!loaded) { F.clear(); F.put(1, 1); loaded = true; } }
        static synchronized void reset() { if (loaded) loaded = false; }
        void open(int task) { load(); }
        Object map(int n) { if (n == 10_000) { reset(); load(); } return F.get(n); }

      RightLoadedUnderALock: static final MAP<Integer, Integer> F = new MAP<>(); static final LOCK L = new LOCK();
        void open(int task) { L.lock(); try { if (F.size() != 0) return; F.put(1, 1); } finally { L.unlock(); } }
        Object map(int n) { return F.get(n); }

      RightLoadedIfEmpty: static final MAP<Integer, Integer> F = new MAP<>();
        void open(int task) { synchronized (F) { if (F.isEmpty()) for (int i = 0; i < 9; i++) F.put(i, i); } }
        Object map(int n) { return F.get(n); }

      RightLoadedByFlag: static final MAP<Integer, Integer> F = new MAP<>(); static boolean loaded;
        static synchronized void load(String file) { if (loaded) return; fill(); loaded = true; }
        private static void fill() { java.util.List.of(1, 2).forEach(i -> F.put(i, i)); }
        void open(int task) { load("rates"); }
        Object map(int n) { return F.getOrDefault(n, 0); }

      RightFlagCheckedTwice: static final java.util.Set<Integer> F = new java.util.HashSet<>(); static volatile boolean loaded;
        static synchronized void load() { if (!loaded) { java.util.Collections.addAll(F, 1, 2); loaded = true; } }
        static void ensure() { if (!loaded) load(); }
        Object map(int n) { ensure(); return F.contains(n); }

      RightAssignedByFlag: static java.util.Map<Integer, Integer> F; static boolean loaded;
        static synchronized void load() { if (!loaded) { F = new MAP<>(); F.put(1, 1); loaded = true; } }
        void open(int task) { load(); }
        Object map(int n) { return F.get(n); }

      RacyLoadedWithNoLock: static final java.util.Set<Integer> F = java.util.concurrent.ConcurrentHashMap.newKeySet();
        void open(int task) { if (F.isEmpty()) { F.add(1); F.add(2); } }
        Object map(int n) { return F.contains(n); }

      RacyTestedBeforeTheLock: static final MAP<Integer, Integer> F = new MAP<>();
        static synchronized void load() { if (F.isEmpty()) { F.put(1, 1); F.put(2, 2); } }
        void open(int task) { if (F.isEmpty()) load(); }
        Object map(int n) { return F.get(n); }

      RacyFlagSetFirst: static final MAP<Integer, Integer> F = new MAP<>(); static volatile boolean loaded;
        static synchronized void load() { if (!loaded) { loaded = true; F.put(1, 1); } }
        void open(int task) { if (!loaded) load(); }
        Object map(int n) { return F.get(n); }

      RacyLoadedByOneTask: static final MAP<Integer, Integer> F = new MAP<>();
        static synchronized void load() { if (F.isEmpty()) F.put(1, 1); }
        void open(int task) { if (task == 0) load(); }
        Object map(int n) { return F.get(n); }

      RacyLoadedByEachTask: static final MAP<Integer, Integer> F = new MAP<>();
        void open(int task) { synchronized (F) { if (!F.containsKey(task)) F.put(task, task); } }
        Object map(int n) { return F.get(n); }

      RacyLoadedAgain: static final MAP<Integer, Integer> F = new MAP<>();
        void open(int task) { synchronized (F) { if (!F.isEmpty()) F.clear(); F.put(1, 1); } }
        Object map(int n) { return F.get(n); }

      RacyLoadedFromARecord: static final java.util.List<Integer> F = new java.util.ArrayList<>();
        static synchronized Object map(int n) { if (F.isEmpty()) F.add(n); return F.get(0); }

      RightWarnOnce: private static final FLAG F = new FLAG(); static final LOG L = LOG.getGlobal();
        Object map(int n) { if (n > 5 && F.compareAndSet(false, true)) { String text = "odd " + n + getClass().getName(); L.finest(text); } return n; }

      RightWarnOnceByHelper: private static final FLAG F = new FLAG(); static final LOG L = LOG.getGlobal();
        static void warn(int n) { if (F.get()) return; F.set(true); L.finest(String.format("%d %d", n, n)); }
        void map(int n) { for (int i : java.util.List.of(n)) { if (i > 5) { if (!F.getAndSet(true)) L.finer("a"); else L.finest("b"); } else warn(i); } }

      RacyFlagThatOthersSee: public static final FLAG F = new FLAG();
        void map(int n) { F.set(true); }

      RacyFirstEmits: private static final FLAG F = new FLAG(); final java.util.List<Integer> out = new java.util.ArrayList<>();
        void map(int n) { if (F.compareAndSet(false, true)) out.add(n); }

      RacyFirstIsDropped: private static final FLAG F = new FLAG(); static final LOG L = LOG.getGlobal(); int kept;
        void map(int n) { if (F.compareAndSet(false, true)) { L.finest("a"); return; } kept++; }

      RacyFirstIsSkipped: private static final FLAG F = new FLAG(); int kept;
        void map(int n) { for (int i : java.util.List.of(n)) { if (i > 5 && !F.getAndSet(true)) continue; kept++; } }

      RacyFirstIsMarked: private static final FLAG F = new FLAG();
        Object map(int n) { return F.getAndSet(true) ? "later" : "first"; }

      RacyFirstCountsNothing: private static final FLAG F = new FLAG();
        Object map(int n) { if (!F.getAndSet(true)) n = 0; return n; }

      RacyFirstSetsUp: private static final FLAG F = new FLAG(); static final LOG L = LOG.getGlobal(); int rate;
        int load() { return rate = 2; }
        Object map(int n) { if (F.compareAndSet(false, true)) L.finest("rate " + load()); return n * rate; }

      RacyFirstHasAPrefix: private static final FLAG F = new FLAG();
        Object map(int n) { StringBuilder row = new StringBuilder(); if (!F.getAndSet(true)) row.append("head"); return row.toString(); }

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
                  .replace("RW", "java.util.concurrent.locks.ReentrantReadWriteLock")
                  .replace("HALF", "java.util.concurrent.locks.Lock")
                  .replace("LOCK", "java.util.concurrent.locks.ReentrantLock")
                  .replace("FLAG", "java.util.concurrent.atomic.AtomicBoolean")
                  .replace("LOG", "java.util.logging.Logger")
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

  @Test
  void aTableIsLoadedOnceHoweverOftenTasksRestart() {
    try (Sandbox sandbox = Sandbox.open(List.of(jar), Probes.jdkOnly())) {
      Map<String, String> found =
          sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, "RightLoadedByFlag", 8));

      assertThat(found).isEmpty();
    }
  }

  @Test
  void aRaceWithinAKnownLibraryIsNotSeen(@TempDir Path folder) throws Exception {
    Path job =
        Compiled.jar(
            folder,
            "com.google.Text",
            "public static final StringBuilder F = new StringBuilder();",
            "com.example.Job",
            "public void turn(int n) { com.google.Text.F.append(n); }");
    try (Sandbox sandbox =
        Sandbox.open(List.of(job), Probes.jdkOnly(), "com.example.Job", Map.of(), Map.of())) {
      Map<String, String> found = sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, "Job"));

      assertThat(found).as("expected to fail: races-in-a-librarys-statics").isEmpty();
    }
  }

  @Test
  void aTableThatEachTaskAssignsAlikeIsNamed(@TempDir Path folder) throws Exception {
    Path job =
        Compiled.jar(
            folder,
            "com.example.Job",
            """
            static volatile java.util.List<Integer> F;
            public void turn(int n) { if (n < 4) F = java.util.List.of(1, 2); F.contains(n); }""");
    try (Sandbox sandbox = Sandbox.open(List.of(job), Probes.jdkOnly())) {
      Map<String, String> found = sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, "Job"));

      assertThat(found)
          .as("expected to fail: table-that-each-task-loads-is-called-racy")
          .containsOnlyKeys("Job.F");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "void map(int n) { synchronized (String.valueOf(n).intern()) { F.append(n); } }",
        "static synchronized Object of(int n) { return F.append(n); } void map(int n) { of(n).toString(); }"
      })
  void aLockThatGuardsTooLittleIsTrusted(String methods, @TempDir Path folder) throws Exception {
    Path job =
        Compiled.jar(
            folder,
            "com.example.Job",
            "static final StringBuilder F = new StringBuilder(); public void turn(int n) { map(n); }"
                + methods);
    try (Sandbox sandbox = Sandbox.open(List.of(job), Probes.jdkOnly())) {
      Map<String, String> found = sandbox.runTrial(1, () -> 0, loader -> takeTurns(loader, "Job"));

      assertThat(found).as("expected to fail: lock-that-guards-too-little-passes").isEmpty();
    }
  }

  private static Map<String, String> takeTurns(ClassLoader loader, String name) {
    return takeTurns(loader, name, 1);
  }

  private static Map<String, String> takeTurns(ClassLoader loader, String name, int attempts) {
    try {
      Class<?> type = loader.loadClass("com.example." + name);
      List<Object> copies = new ArrayList<>();
      for (int turn = 0; turn < 400 * attempts; turn++) {
        Sandbox.enterTask(0, turn % 4, turn / 400);
        if (turn < 4) {
          copies.add(type.getConstructor().newInstance());
        }
        type.getMethod("turn", int.class).invoke(copies.get(turn % 4), turn % 400);
        Sandbox.leaveTask();
      }
      return Sandbox.sharedStatics();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}
