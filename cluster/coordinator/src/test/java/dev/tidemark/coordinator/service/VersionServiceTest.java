package dev.tidemark.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.KeptHarness;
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

    assertThatThrownBy(() -> askWith(Map.of("words", List.of("agree-2"))))
        .hasMessageContaining("b runs an older release");
  }

  @Test
  void whatThePreviousReleaseReadsIsStillSaid() {
    JsonNode reply = Json.MAPPER.valueToTree(new Heartbeat.Reply(List.of(), null, List.of()));
    JsonNode kept = Json.MAPPER.valueToTree(new KeptHarness.Versions(List.of("0.6.0+1")));
    JsonNode node = Json.MAPPER.valueToTree(status(Map.of()));

    assertThat(reply.path("typedResults").asBoolean()).isTrue();
    assertThat(reply.path("words")).hasSize(5);
    assertThat(kept.path("running")).hasToString("[]");
    assertThat(node.path("words")).hasSize(24);
  }
}
