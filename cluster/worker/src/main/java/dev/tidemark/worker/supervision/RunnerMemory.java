package dev.tidemark.worker.supervision;

import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * How one process divides memory among its runners. Each gets a core's share, however few there
 * are, so that several workers and local runs fit on a machine as long as their cores do. A trial
 * that lacks memory gets four times as much, and so on up to all that there is.
 */
public final class RunnerMemory {
  private static final int GROWTH = 4;

  /** With less than this part of the machine free, runners give up what only buys speed. */
  private static final int CROWDED_DIVISOR = 10;

  /** What a runner with a full heap really uses beside it and the collector's tables. */
  private static final int FULL_JVM_MEBIBYTES = 256;

  private final Machine machine;
  private final FreeMemory free;
  private final int shares;
  private final int usualHeapMebibytes;
  private final int mostHeapMebibytes;
  private final MemoryLedger ledger;
  private int spares;

  private RunnerMemory(
      Machine machine, LongSupplier freeMebibytes, int shares, int usualHeap, int mostHeap) {
    this.machine = machine;
    free = new FreeMemory(freeMebibytes);
    this.shares = shares;
    usualHeapMebibytes = usualHeap;
    mostHeapMebibytes = mostHeap;
    ledger = new MemoryLedger(Limits.residentWith(mostHeap), Limits.residentWith(usualHeap));
  }

  /** For so many runners in each of the workers that share this machine. */
  public static RunnerMemory shared(int workers, int runnersEach) {
    Machine machine = Machine.current();
    return shared(machine, () -> FreeMemory.read(machine), workers, runnersEach);
  }

  static RunnerMemory shared(Machine machine, LongSupplier free, int workers, int runnersEach) {
    int shares = Math.max(workers * runnersEach, machine.runners(Limits.DEFAULT));
    long all = machine.forRunnersMebibytes();
    return new RunnerMemory(machine, free, shares, heapIn(all / shares), heapIn(all / workers));
  }

  /** Every runner has this heap, and no trial gets more. */
  public static RunnerMemory fixed(int heapMebibytes) {
    return between(heapMebibytes, heapMebibytes);
  }

  /** Runners have the first heap, and a trial that lacks memory gets up to the second. */
  public static RunnerMemory between(int usualMebibytes, int mostMebibytes) {
    Machine machine = Machine.current();
    return between(usualMebibytes, mostMebibytes, machine, () -> FreeMemory.read(machine));
  }

  /** The same on a given machine, of which other programs leave so many MiB free. */
  public static RunnerMemory between(
      int usualMebibytes, int mostMebibytes, Machine machine, LongSupplier free) {
    int shares = machine.runners(new Limits(usualMebibytes, 0));
    return new RunnerMemory(machine, free, shares, usualMebibytes, mostMebibytes);
  }

  private static int heapIn(long residentMebibytes) {
    return (int) Math.max(Limits.DEFAULT.heapMebibytes(), Limits.heapWithin(residentMebibytes));
  }

  public int usualHeapMebibytes() {
    return usualHeapMebibytes;
  }

  /** What a trial gets before it is said to lack memory. */
  public int mostHeapMebibytes() {
    return mostHeapMebibytes;
  }

  /** The heap for a runner that starts now. */
  public Heap heap(int mebibytes, Lifespan lifespan) {
    long part = Math.max(1, mebibytes / usualHeapMebibytes);
    long obtainable = free.recentMebibytes() + ledger.residentMebibytes();
    return Heap.fastest(mebibytes, obtainable * part / shares, lifespan);
  }

  /** The size to try next, unless there is no more, or other programs hold it. */
  Optional<Integer> moreThan(int heapMebibytes) {
    long obtainable = free.nowMebibytes() + ledger.residentMebibytes();
    // Only the largest heap settles whose lack it is, so only that may leave the machine no room.
    long most =
        mostHeapMebibytes <= (obtainable - FULL_JVM_MEBIBYTES) * 15 / 16
            ? mostHeapMebibytes
            : Limits.heapWithin(obtainable - machine.memoryMebibytes() / 16);
    // A last step that adds little is not worth another execution, unless it ends the matter.
    long next = most < 2L * GROWTH * heapMebibytes ? most : (long) GROWTH * heapMebibytes;
    long least = next == mostHeapMebibytes ? heapMebibytes : heapMebibytes * 9L / 8;
    return next > least ? Optional.of((int) next) : Optional.empty();
  }

  /**
   * What a runner must claim from the {@link #ledger}. One that has grown counts on the memory of
   * the worker's other runners, so it also claims what other programs hold, which keeps them out.
   */
  long claimFor(int heapMebibytes) {
    long own = Limits.residentWith(heapMebibytes);
    if (heapMebibytes <= usualHeapMebibytes) {
      return own;
    }
    long obtainable = free.nowMebibytes() + ledger.residentMebibytes();
    return own + Math.max(0, Limits.residentWith(mostHeapMebibytes) - obtainable);
  }

  /** Whether one more runner fits, beside those that have their shares. */
  synchronized boolean reserveSpare() {
    boolean fits =
        !isCrowded()
            && free.nowMebibytes() >= (spares + 1) * Limits.residentWith(usualHeapMebibytes);
    spares += fits ? 1 : 0;
    return fits;
  }

  synchronized void releaseSpare() {
    spares--;
  }

  boolean isCrowded() {
    return free.recentMebibytes() < machine.memoryMebibytes() / CROWDED_DIVISOR;
  }

  MemoryLedger ledger() {
    return ledger;
  }
}
