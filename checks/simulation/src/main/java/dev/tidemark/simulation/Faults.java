package dev.tidemark.simulation;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Strikes at random for a while. Faults overlap, may take a majority, and each ends by itself. */
final class Faults {
  private static final int LONGEST_MILLIS = 16_000;

  private enum Kind {
    KILL_COORDINATOR,
    WIPE_COORDINATOR,
    PAUSE_COORDINATOR,
    ISOLATE_FROM_PEERS,
    ISOLATE_FROM_CALLERS,
    CUT_ONE_WAY,
    POWER_LOSS,
    ELECTION,
    CLOCK_JUMP,
    KILL_WORKER,
    WORKER_LEAVES,
    ALL_WORKERS_LEAVE,
    PAUSE_WORKER,
    PAUSE_SOUND_WORKERS
  }

  private final Cluster cluster;
  private final Events events;

  private Faults(Cluster cluster) {
    this.cluster = cluster;
    events = cluster.events;
  }

  /** Each history has only some kinds, so that each kind sometimes has the cluster to itself. */
  static void plan(Cluster cluster, int forMillis) {
    Events events = cluster.events;
    Faults faults = new Faults(cluster);
    List<Kind> kinds = Stream.of(Kind.values()).filter(kind -> events.chance(0.5)).toList();
    for (int i = kinds.isEmpty() ? 0 : events.between(1, 10); i > 0; i--) {
      Kind kind = events.oneOf(kinds);
      events.after(events.between(0, forMillis), () -> faults.strike(kind));
    }
    if (events.chance(0.25)) {
      events.after(events.between(0, forMillis), faults::churn);
    }
    cluster.network.noise = events.oneOf(List.of(0.0, 0.0, 0.01, 0.05));
    events.after(forMillis, () -> cluster.network.noise = 0);
    events.after(forMillis + LONGEST_MILLIS, faults::mendSomeWorkers);
    cluster.calmAtMillis = events.nowMillis() + forMillis + LONGEST_MILLIS + 1;
  }

  private void strike(Kind kind) {
    int millis =
        events.chance(0.3) ? events.between(5_000, LONGEST_MILLIS) : events.between(50, 5_000);
    CoordinatorNode node =
        events.chance(0.7)
            ? cluster.coordinators.stream()
                .filter(each -> cluster.log.leader().equals(Optional.of(each.host)))
                .findFirst()
                .orElse(cluster.coordinators.get(0))
            : events.oneOf(cluster.coordinators);
    WorkerNode worker = events.oneOf(cluster.workers);
    cluster.count("faults");
    events.note(
        () -> "%s for %d ms (%s, %s)".formatted(kind, millis, node.host.name, worker.host.name));
    switch (kind) {
      case KILL_COORDINATOR -> kill(node.host, millis, () -> node.start(false));
      case WIPE_COORDINATOR -> kill(node.host, millis, () -> node.start(true));
      case PAUSE_COORDINATOR -> node.host.pause(millis);
      case ISOLATE_FROM_PEERS ->
          isolate(node.host, cluster.coordinators.stream().map(each -> each.host), millis);
      case ISOLATE_FROM_CALLERS -> isolate(node.host, callers(), millis);
      case CUT_ONE_WAY -> cluster.network.cut(node.host, events.oneOf(callers().toList()), millis);
      case POWER_LOSS ->
          cluster.coordinators.forEach(
              each -> kill(each.host, events.between(1, millis), () -> each.start(false)));
      case ELECTION -> cluster.log.elect();
      case CLOCK_JUMP -> node.jumpWallClock(events.between(-1_000_000_000, 1_000_000_000));
      case KILL_WORKER -> kill(worker.host, millis, () -> worker.start(events.chance(0.3)));
      case WORKER_LEAVES -> leave(worker, millis);
      case ALL_WORKERS_LEAVE -> cluster.workers.forEach(each -> leave(each, millis));
      case PAUSE_WORKER -> worker.host.pause(millis);
      case PAUSE_SOUND_WORKERS ->
          cluster.workers.stream()
              .filter(each -> each.defect == WorkerNode.Defect.NONE)
              .forEach(each -> each.host.pause(millis));
    }
  }

  private void leave(WorkerNode worker, int millis) {
    int noticeMillis = events.between(0, millis);
    worker.leave(noticeMillis, millis - noticeMillis);
  }

  /** Spot machines: a third of the workers is replaced each minute, and that never ends. */
  private void churn() {
    events.oneOf(cluster.workers).leave(30_000, events.between(0, 5_000));
    events.after(180_000 / cluster.workers.size(), this::churn);
  }

  private Stream<Host> callers() {
    return Stream.concat(
        cluster.workers.stream().map(each -> each.host),
        cluster.users.stream().map(each -> each.host));
  }

  private void kill(Host host, int millis, Runnable restart) {
    if (host.process() != null) {
      host.kill();
      events.after(millis, restart);
    }
  }

  private void isolate(Host host, Stream<Host> from, int millis) {
    from.filter(other -> !other.equals(host))
        .forEach(
            other -> {
              cluster.network.cut(host, other, millis);
              cluster.network.cut(other, host, millis);
            });
  }

  private void mendSomeWorkers() {
    for (WorkerNode worker : cluster.workers) {
      if (worker.defect != WorkerNode.Defect.NONE && events.chance(0.7)) {
        events.note(() -> worker.host.name + " is mended");
        worker.defect = WorkerNode.Defect.NONE;
        worker.start(false);
      }
    }
  }
}
