package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Whose commit a run tests, as its client says. It is only shown, and decides no verdict.
 *
 * @param aside whether the branch is another than the main one
 * @param link an http or https address, such as the commit's page
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record Provenance(
    @Nullable String branch, boolean aside, @Nullable String author, @Nullable String link) {

  private static final int LINK_CHARACTERS = 2_000;

  public void check() {
    if (branch != null) {
      SubmissionRules.checkName("The branch", branch);
    }
    if (author != null) {
      SubmissionRules.checkName("The author", author);
    }
    if (link != null) {
      SubmissionRules.limit("The link", link.length(), LINK_CHARACTERS, "characters");
      // A browser would run a link of another scheme, such as javascript.
      SubmissionRules.require(
          link.matches("(?i)https?://[^\\s\\p{Cc}]+"),
          "The link must begin with http:// or https://, and have no space");
    }
  }
}
