package dev.tidemark.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.protocol.client.ClusterClient;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.regex.Pattern;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ConnectionWeightTest {
  private static final int CONNECTIONS = 30;

  @Test
  void aConnectionKeepsNoTableOfHeaders(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      cluster.client().pipelines();
      long before = liveTables();

      for (int i = 0; i < CONNECTIONS; i++) {
        ClusterClient client = cluster.client();
        for (int request = 0; request < 3; request++) {
          client.pipelines();
        }
      }

      assertThat(before).isPositive();
      assertThat(liveTables() - before).isLessThan(CONNECTIONS / 2);
    }
  }

  private static long liveTables() throws Exception {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {null},
                new String[] {String[].class.getName()});
    return Pattern.compile("(\\d+) +\\d+ +org\\.eclipse\\.jetty\\.util\\.ArrayTrie\\b")
        .matcher(histogram.toString())
        .results()
        .mapToLong(line -> Long.parseLong(line.group(1)))
        .sum();
  }
}
