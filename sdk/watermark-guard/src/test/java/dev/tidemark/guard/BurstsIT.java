package dev.tidemark.guard;

import static dev.tidemark.guard.CountingJob.GUARDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void stragglersAtTheHeadOfTheTrafficReopenNoWindow() throws Exception {
    LongStream.range(0, 40).forEach(each -> job.write(feed, 10 * each, 10 * each + 1));
    job.write(feed, 610, 900);
    feed.firstWatermarkAfter = feed.log.size() - 1;
    job.start();

    assertThat(job.finishAndCountLost()).as("those that are too late").isEqualTo(40);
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

  @ParameterizedTest
  @ValueSource(strings = {"idleness", "checkpoint"})
  void oldEventsThatNoWatermarkFollowsAreCounted(String next) throws Exception {
    job.write(feed, 0, 40);
    feed.firstWatermarkAfter = feed.log.size();
    if (next.equals("idleness")) {
      feed.log.add(Feed.IDLE);
    }
    job.start();
    if (next.equals("checkpoint")) {
      assertThat(catchThrowable(job::checkpoint)).isNotNull();
    }
    job.awaitRestart();
    job.write(feed, 610, 611);

    assertThat(job.finishAndCountLost()).isZero();
  }
}
