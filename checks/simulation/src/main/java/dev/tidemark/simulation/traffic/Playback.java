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

/** Plays the traffic to a site, and notes what each team's CI is shown. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure ends the playback.
public final class Playback {
  private static final int MUSTER_MILLIS = 15_000;
  private static final int LOOK_MILLIS = 2_000;
  private static final int NOTICE_MILLIS = 30_000;

  private final Traffic traffic;
  private final Site site;
  private final EventLoop loop;
  private final long startMillis;
  private final SplittableRandom random;
  private final Map<String, Job> byCommit = new HashMap<>();
  private final List<StubWorker> workers = new ArrayList<>();
  private final Map<Job, Score.Seen> ended = new LinkedHashMap<>();
  private final CompletableFuture<Score> score = new CompletableFuture<>();
  private int started;

  private Playback(Traffic traffic, Site site) {
    this.traffic = traffic;
    this.site = site;
    loop = site.loop();
    startMillis = loop.nowMillis() + MUSTER_MILLIS;
    random = new SplittableRandom(traffic.seed());
  }

  /** Completes once every run but the soak has ended. */
  public static CompletableFuture<Score> start(Traffic traffic, Site site) {
    Playback playback = new Playback(traffic, site);
    site.loop().execute(playback::begin);
    return playback.score;
  }

  private void begin() {
    while (started < traffic.workers()) {
      addWorker();
    }
    if (traffic.churn()) {
      loop.after(MUSTER_MILLIS, this::replaceOne);
    }
    for (Job job : traffic.jobs()) {
      loop.after(
          job.atMillis() - nowMillis(), () -> follow(job, site.submit(job), new TreeMap<>()));
    }
  }

  private long nowMillis() {
    return loop.nowMillis() - startMillis;
  }

  private void addWorker() {
    workers.add(new StubWorker(++started, site, byCommit));
  }

  private void replaceOne() {
    workers
        .remove(random.nextInt(workers.size()))
        .leave(NOTICE_MILLIS)
        .thenRunAsync(this::addWorker, loop);
    loop.after(180_000 / traffic.workers(), this::replaceOne);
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
    if (run.ended()) {
      ended.put(job, new Score.Seen(run, shownMillis));
      if (ended.size() == traffic.jobs().size() - 1) {
        score.complete(new Score(traffic, ended));
      }
    } else if (job.kind() != Job.Kind.SOAK) {
      loop.after(LOOK_MILLIS, () -> follow(job, site.status(run.run()), shownMillis));
    }
  }
}
