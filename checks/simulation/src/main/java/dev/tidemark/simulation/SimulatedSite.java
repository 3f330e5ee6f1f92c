package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.simulation.traffic.Job;
import dev.tidemark.simulation.traffic.Playback;
import dev.tidemark.simulation.traffic.Score;
import dev.tidemark.simulation.traffic.Site;
import dev.tidemark.simulation.traffic.Traffic;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Three simulated coordinators that no fault strikes. */
final class SimulatedSite implements Site {
  private static final long PATIENCE_MILLIS = 60_000;

  private final Cluster cluster;
  private final Host host;
  private final EventLoop loop;
  private final Caller client;

  private SimulatedSite(Events events) {
    cluster =
        new Cluster(
            events,
            3,
            Traffic.teams().stream()
                .<Command>map(
                    team ->
                        new Command.SetTeam(
                            new Team.Request(team.name(), team.weight(), List.of())))
                .toList());
    host = new Host("callers", events);
    loop = host.start();
    client = new Caller(cluster, host, loop, PATIENCE_MILLIS);
  }

  static Score play(Traffic traffic) {
    Events events = new Events(traffic.seed(), null);
    SimulatedSite site = new SimulatedSite(events);
    CompletableFuture<Score> score = Playback.start(traffic, site);
    while (!score.isDone()) {
      events.runFor(1_000);
      History.Breach breach = site.cluster.promises.breach();
      if (breach != null || events.nowMillis() > 3 * 60_000L * traffic.minutes()) {
        throw new IllegalStateException(traffic + ": " + Objects.toString(breach, "a run starves"));
      }
    }
    return score.join();
  }

  @Override
  public EventLoop loop() {
    return loop;
  }

  @Override
  public LeaderCalls connectWorker(EventLoop process, CompletableFuture<?> ended) {
    return new WorkerCalls(
        new ModelWires(cluster, host, process, PATIENCE_MILLIS), (report, receipt) -> {});
  }

  @Override
  public CompletableFuture<RunStatus> submit(Job job) {
    return client.call(
        0,
        node ->
            Ownership.submit(
                node,
                job.team().name(),
                job.submission(),
                cluster.coordinators.get(0).epochMillis()));
  }

  @Override
  public CompletableFuture<RunStatus> status(String run) {
    return client.call(0, node -> node.runs().status(run, -1, 0));
  }
}
