package dev.tidemark.cli.run;

import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Provenance;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Texts;
import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whose commit it is. What the options leave out comes from GitHub's or GitLab's variables. */
final class ProvenanceOptions {
  @Option(
      names = "--branch",
      paramLabel = "NAME",
      description = "Shown with the run. Default: CI's.")
  @Nullable String branch;

  @Option(
      names = "--author",
      paramLabel = "NAME",
      description = "Shown with the run. Default: CI's.")
  @Nullable String author;

  @Option(
      names = "--link",
      paramLabel = "URL",
      description = "Shown with the run. Default: the commit's page, in CI.")
  @Nullable String link;

  @Option(
      names = "--main-branch",
      paramLabel = "NAME",
      description =
          "The branch that the dashboard's list of pipelines shows. Default: CI's default branch, or else main.")
  @Nullable String mainBranch;

  /** Null if nothing is known. */
  @Nullable Provenance in(Map<String, String> variables) {
    String own =
        given(
            branch,
            first(variables, "GITHUB_HEAD_REF", "GITHUB_REF_NAME", "CI_COMMIT_REF_NAME")
                .map(ProvenanceOptions::fitted));
    String main =
        given(
            mainBranch,
            first(variables, "CI_DEFAULT_BRANCH").or(() -> defaultBranchOnGitHub(variables)));
    // A fork's branch may have any name, also that of the main one.
    boolean proposed =
        branch == null && first(variables, "GITHUB_HEAD_REF", "CI_MERGE_REQUEST_IID").isPresent();
    Provenance whose =
        new Provenance(
            own,
            proposed || (own != null && !own.equals(Objects.requireNonNullElse(main, "main"))),
            given(
                author,
                first(variables, "GITHUB_ACTOR", "GITLAB_USER_LOGIN")
                    .map(ProvenanceOptions::fitted)),
            given(link, commitPage(variables)));
    whose.check();
    return whose.equals(new Provenance(null, false, null, null)) ? null : whose;
  }

  /** An empty option, as an unset variable gives, says that there is none. */
  private static @Nullable String given(@Nullable String option, Optional<String> fromCi) {
    return option == null ? fromCi.orElse(null) : option.isBlank() ? null : option;
  }

  private static Optional<String> first(Map<String, String> variables, String... names) {
    return Stream.of(names)
        .map(name -> variables.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst();
  }

  /** Nobody asked for a default, so a long one must not stop the gate. */
  private static String fitted(String name) {
    return Texts.start(name, Limits.NAME_CHARACTERS);
  }

  private static Optional<String> commitPage(Map<String, String> variables) {
    return joined(
            variables, "%s/%s/commit/%s", "GITHUB_SERVER_URL", "GITHUB_REPOSITORY", "GITHUB_SHA")
        .or(() -> joined(variables, "%s/-/commit/%s", "CI_PROJECT_URL", "CI_COMMIT_SHA"));
  }

  private static Optional<String> joined(
      Map<String, String> variables, String form, String... names) {
    Object[] values = Stream.of(names).flatMap(name -> first(variables, name).stream()).toArray();
    return values.length == names.length ? Optional.of(form.formatted(values)) : Optional.empty();
  }

  /** GitHub has it only in the event's file, which a container may not have been given. */
  private static Optional<String> defaultBranchOnGitHub(Map<String, String> variables) {
    try {
      Optional<String> file = first(variables, "GITHUB_EVENT_PATH");
      return file.isEmpty()
          ? Optional.empty()
          : Optional.ofNullable(
              Json.MAPPER
                  .readTree(new File(file.get()))
                  .at("/repository/default_branch")
                  .textValue());
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }
}
