package dev.tidemark.cli.operate;

import static dev.tidemark.cli.operate.ClusterStatusCommand.whyNoLeader;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusCommandTest {
  private static NodeStatus node(String role, String reason) {
    return new NodeStatus("a", role, false, reason, null, List.of(), 0, 0, 0, 0, null, 0, 0, null);
  }

  @Test
  void aClusterIsCalledLeaderlessOnlyOnACoordinatorsWord() {
    NodeStatus refusing = node("down", "Unknown token");
    assertThat(whyNoLeader(List.of(refusing, refusing, node("down", "Connection refused"))))
        .containsOnlyOnce("Unknown token")
        .contains("Connection refused")
        .doesNotContain("leads");
    assertThat(whyNoLeader(List.of(refusing, node("follower", "A majority"))))
        .isEqualTo("No coordinator leads.");
  }
}
