package dev.tidemark.coordinator.service;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.verdict.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionServiceTest {
  private static final List<Member> MEMBERS =
      List.of(new Member("a", "a", 1, 2), new Member("b", "b", 1, 2));

  private static void askWith(Map<String, Object> statusOfB) {
    VersionService.requireSupport(
        MEMBERS,
        Map.of("a", status(Map.of("supports", ClusterVersion.CURRENT)), "b", status(statusOfB)));
  }

  private static NodeStatus status(Map<String, Object> fields) {
    return Json.MAPPER.convertValue(fields, NodeStatus.class);
  }

  @Test
  void onlyAMemberOfAnOlderReleaseHoldsTheVersionBack() {
    askWith(Map.of("supports", "0.100"));
    askWith(Map.of("supports", ClusterVersion.CURRENT));
    assertThatThrownBy(() -> askWith(Map.of("supports", ClusterVersion.PREVIOUS)))
        .hasMessageContaining("b runs an older release");

    assertThatThrownBy(() -> askWith(Map.of("words", List.of("agree-2"))))
        .hasMessageContaining("b runs an older release");
  }
}
