package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.simulation.traffic.Job;
import dev.tidemark.simulation.traffic.Playback;
import dev.tidemark.simulation.traffic.Played;
import dev.tidemark.simulation.traffic.Scenario;
import dev.tidemark.simulation.traffic.Site;
import dev.tidemark.worker.supervision.Machine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Three simulated coordinators whose only fault is the one that a scenario asks for. */
final class SimulatedSite implements Site {
  private static final long PATIENCE_MILLIS = 60_000;

  private final Cluster cluster;

  private final EventLoop loop;
  private final Caller client;
  private final Map<String, String> unfinished = new TreeMap<>();

  private SimulatedSite(Events events, Scenario scenario) {
    cluster =
        new Cluster(
            events,
            3,
            scenario.teams().stream()
                .<Command>map(
                    team ->
                        new Command.SetTeam(
                            new Team.Request(team.name(), team.weight(), List.of())))
                .toList());
    Host host = new Host("clients", events);
    loop = host.start();
    client = new Caller(cluster, host, loop, PATIENCE_MILLIS);
  }

  static Played play(Scenario traffic) {
    Events events = new Events(traffic.seed(), null);
    SimulatedSite site = new SimulatedSite(events, traffic);
    CompletableFuture<Played> score = Playback.start(traffic, site);
    while (!score.isDone()) {
      events.runFor(1_000);
      History.Breach breach = site.cluster.promises.breach();
      if (breach != null || events.nowMillis() > traffic.patienceMillis()) {
        throw new IllegalStateException(
            traffic
                + ": "
                + Objects.toString(
                    breach,
                    "these do not end: " + site.unfinished.values().stream().limit(3).toList()));
      }
    }
    return score.join();
  }

  @Override
  public EventLoop loop() {
    return loop;
  }

  @Override
  public Machine startMachine() {
    Host machine = new Host("worker", cluster.events);
    EventLoop process = machine.start();
    ModelWires wires = new ModelWires(cluster, machine, process, PATIENCE_MILLIS);
    return new Machine(
        process, new WorkerCalls(wires, new WorkerCalls.Onlooker() {}), machine::kill);
  }

  @Override
  public void killLeader() {
    cluster.log.leader().orElseThrow().kill();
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
    return client.call(0, node -> node.runs().status(run, -1, 0)).thenApply(this::note);
  }

  private RunStatus note(RunStatus run) {
    unfinished.compute(
        run.run(),
        (id, before) ->
            run.ended() ? null : run.commit() + " with " + run.saved() + " saved, " + run.queue());
    return run;
  }
}
