package dev.tidemark.coordinator.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Picks the waiting runs that send a trial ahead of their turn. The next in line send a few, to
 * find out whether they {@link LoopWatch loop}. Those further back send one, which shows a cheap
 * run that is taken for a costly one.
 */
final class Probes {
  private static final long WAIT_MILLIS = 2_000;
  private static final int DEEPEST_PLACE = 16;

  /** In a smaller fleet, a probe that hangs would take a large part. */
  private static final int SLOTS_PER_PROBE = 32;

  private final Deque<RunQueue> unsized = new ArrayDeque<>();

  void choose(Division division, int fleetSlots, long nowMillis) {
    List<RunQueue> waiting =
        division.lines().stream()
            .flatMap(line -> line.shortestFirst.stream().limit(DEEPEST_PLACE))
            .filter(queue -> !queue.hadTurn && nowMillis - queue.queuedAtMillis >= WAIT_MILLIS)
            .toList();
    long out = waiting.stream().filter(queue -> queue.heldTrials() > 0).count();
    unsized.clear();
    waiting.stream()
        .filter(queue -> queue.isHungry() && !queue.loops.wasProbed())
        .limit(Math.max(0, fleetSlots / SLOTS_PER_PROBE - out))
        .forEach(unsized::add);
  }

  /** The runs that would have this worker run a probe. */
  List<RunQueue> wanting(WorkerState agent) {
    boolean busy = agent.holds.size() >= agent.info.slots();
    return Stream.concat(
            agent.upcoming.stream().filter(queue -> busy && queue.loops.wantsProbe()),
            unsized.stream().filter(queue -> !queue.loops.wasProbed()))
        .filter(queue -> !queue.hadTurn && queue.run.running())
        .toList();
  }
}
