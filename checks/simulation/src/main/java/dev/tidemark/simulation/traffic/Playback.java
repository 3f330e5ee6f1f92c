package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.protocol.stream.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Plays a scenario to a site, and notes what each team's CI is shown. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure ends the playback.
public final class Playback {

  private static final int LOOK_MILLIS = 2_000;
  private static final int NOTICE_MILLIS = 30_000;

  private final Scenario scenario;
  private final Site site;
  private final EventLoop loop;
  private final long startMillis;
  private final SplittableRandom random;
  private final Map<String, Job> byCommit = new HashMap<>();
  private final List<StubWorker> workers = new ArrayList<>();
  private final Map<Job, Seen> ended = new LinkedHashMap<>();
  private final Map<Job, Long> nearlyDoneMillis = new HashMap<>();
  private final CompletableFuture<Played> score = new CompletableFuture<>();
  private final Starts starts = new Starts();
  private final long ending;
  private int started;

  private Playback(Scenario scenario, Site site) {
    this.scenario = scenario;
    this.site = site;
    ending = scenario.jobs().stream().filter(job -> job.kind() != Job.Kind.SOAK).count();
    loop = site.loop();
    startMillis = loop.nowMillis() + site.musterMillis();
    random = new SplittableRandom(scenario.seed());
  }

  /** Completes once every run but the soak has ended. */
  public static CompletableFuture<Played> start(Scenario scenario, Site site) {
    Playback playback = new Playback(scenario, site);
    site.loop().execute(playback::begin);
    return playback.score;
  }

  private void begin() {
    while (started < scenario.workers()) {
      addWorker();
    }
    if (scenario.churn()) {
      loop.after(site.musterMillis(), this::replaceOne);
    }
    scenario.lossAtMillis().ifPresent(atMillis -> loop.after(atMillis - nowMillis(), this::lose));
    for (Job job : scenario.jobs()) {
      loop.after(
          job.atMillis() - nowMillis(), () -> follow(job, site.submit(job), new TreeMap<>()));
    }
  }

  private long nowMillis() {
    return loop.nowMillis() - startMillis;
  }

  private void addWorker() {
    workers.add(new StubWorker(++started, site, byCommit, scenario, starts));
  }

  private void lose() {
    site.killLeader();
    for (int i = 0; i < scenario.workers() / 20; i++) {
      workers.remove(random.nextInt(workers.size())).vanish();
    }
  }

  private void replaceOne() {
    workers
        .remove(random.nextInt(workers.size()))
        .leave(NOTICE_MILLIS)
        .thenRunAsync(this::addWorker, loop);
    loop.after(180_000 / scenario.workers(), this::replaceOne);
  }

  private void follow(Job job, CompletableFuture<RunStatus> answer, Map<Long, Long> shownMillis) {
    answer
        .thenAcceptAsync(run -> look(job, run, shownMillis), loop)
        .exceptionally(
            failure -> {
              score.completeExceptionally(failure);
              return null;
            });
  }

  private void look(Job job, RunStatus run, Map<Long, Long> shownMillis) {
    byCommit.put(run.commitId(), job);
    Standing queue = run.queue();
    if (queue != null && queue.endsInMillis() != null) {
      shownMillis.put(nowMillis() - job.atMillis(), queue.endsInMillis());
    }
    if (100L * run.saved() < 99L * job.trials()) {
      nearlyDoneMillis.put(job, nowMillis() - job.atMillis());
    }
    if (run.ended()) {
      ended.put(job, new Seen(run, shownMillis, nearlyDoneMillis.getOrDefault(job, 0L)));
      if (ended.size() == ending) {
        score.complete(new Played(scenario, ended, starts));
      }
    } else if (job.kind() != Job.Kind.SOAK) {
      loop.after(LOOK_MILLIS, () -> follow(job, site.status(run.run()), shownMillis));
    }
  }
}
