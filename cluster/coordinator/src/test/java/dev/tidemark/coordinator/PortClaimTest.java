package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortClaimTest {
  @Test
  void aClusterKeepsItsPortsWhileNoNodeListens(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      assertThat(cluster.members)
          .allSatisfy(member -> assertThat(PortClaim.of(List.of(member))).isEmpty());
    }
  }
}
