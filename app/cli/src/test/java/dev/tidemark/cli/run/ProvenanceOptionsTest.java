package dev.tidemark.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.message.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ProvenanceOptionsTest {
  private static ProvenanceOptions options(String... words) {
    return CommandLine.populateCommand(new ProvenanceOptions(), words);
  }

  @Test
  void gitHubNamesItsDefaultBranchInAFileAndAPullRequestIsNeverOnIt(@TempDir Path folder)
      throws IOException {
    Path event =
        Files.writeString(
            folder.resolve("event.json"), "{\"repository\": {\"default_branch\": \"trunk\"}}");
    Map<String, String> push =
        new HashMap<>(
            Map.of(
                "GITHUB_REF_NAME", "trunk",
                "GITHUB_HEAD_REF", "",
                "GITHUB_ACTOR", "deploy-bot",
                "GITHUB_SERVER_URL", "https://git.example.com",
                "GITHUB_REPOSITORY", "firm/jobs",
                "GITHUB_SHA", "3f2a",
                "GITHUB_EVENT_PATH", event.toString()));
    String page = "https://git.example.com/firm/jobs/commit/3f2a";
    assertThat(options().in(push)).isEqualTo(new Provenance("trunk", false, "deploy-bot", page));

    push.putAll(Map.of("GITHUB_HEAD_REF", "trunk", "GITHUB_REF_NAME", "7/merge"));
    assertThat(options().in(push)).isEqualTo(new Provenance("trunk", true, "deploy-bot", page));
  }

  @Test
  void anOptionOverridesGitLabsVariables() {
    Map<String, String> job =
        Map.of(
            "CI_COMMIT_REF_NAME", "fix",
            "CI_DEFAULT_BRANCH", "master",
            "GITLAB_USER_LOGIN", "deploy-bot",
            "CI_PROJECT_URL", "https://git.example.com/jobs",
            "CI_COMMIT_SHA", "3f2a");
    assertThat(options().in(job))
        .isEqualTo(
            new Provenance(
                "fix", true, "deploy-bot", "https://git.example.com/jobs/-/commit/3f2a"));
    assertThat(options("--branch=master", "--author=", "--link=").in(job))
        .isEqualTo(new Provenance("master", false, null, null));
  }

  @Test
  void outsideCiThereIsNoneAndALinkMustBeOnTheWeb() {
    assertThat(options().in(Map.of())).isNull();
    assertThat(options("--branch=main").in(Map.of()))
        .isEqualTo(new Provenance("main", false, null, null));
    assertThatThrownBy(() -> options("--link=javascript:alert(1)").in(Map.of()))
        .hasMessageContaining("http://");
  }
}
