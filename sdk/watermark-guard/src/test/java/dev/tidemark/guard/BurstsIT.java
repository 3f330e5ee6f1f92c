package dev.tidemark.guard;

import static dev.tidemark.guard.CountingJob.GUARDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A deployment's first records come oldest first and before any watermark, as from a join. */
@Timeout(300)
class BurstsIT {
  @TempDir private Path folder;
  private MiniCluster cluster;
  private CountingJob job;
  private Feed feed;

  @BeforeEach
  void runTheEarlierDeployment() throws Exception {
    cluster = RealFlink.start();
    job = new CountingJob(cluster, folder, GUARDED);
    job.parallelism = 1;
    feed = job.addFeed();
    job.write(feed, 590, 610);
    job.start();
    job.stop(false);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void stragglersAtTheHeadOfTheTrafficAreTakenForOldEvents() throws Exception {
    LongStream.range(0, 40).forEach(each -> job.write(feed, 10 * each, 10 * each + 1));
    job.write(feed, 610, 900);
    feed.firstWatermarkAfter = feed.log.size() - 1;
    job.start();
    job.awaitRestart();

    assertThat(job.finishAndCountLost())
        .as("expected to fail: sorted-stragglers-refute-sound-watermark")
        .isZero();
  }

  @Test
  void oldEventsThatAreAsDenseAsTheTrafficAreCounted() throws Exception {
    job.write(feed, 0, 40);
    job.write(feed, 610, 900);
    feed.firstWatermarkAfter = feed.log.size() - 1;
    job.start();
    job.awaitRestart();

    assertThat(job.finishAndCountLost()).isZero();
  }

  @Test
  void oldEventsThatNoWatermarkFollowsAreCounted() throws Exception {
    job.write(feed, 0, 40);
    feed.firstWatermarkAfter = feed.log.size();
    job.start();
    job.awaitRestart();
    job.write(feed, 610, 611);

    assertThat(job.finishAndCountLost()).isZero();
  }
}
