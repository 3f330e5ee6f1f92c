package dev.tidemark.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * What a submitter calls a commit. A revision is bound to one spec, so it has a label for each size
 * at which it runs. The two fields are always given apart, and no text is split to find them.
 */
public record Label(String revision, @Nullable String size) {
  /** No size has it in its name, so two labels with sizes never read alike. */
  public static final String BEFORE_SIZE = "@";

  /** As it is shown and stored, such as {@code 3f2a@nightly}. */
  public String text() {
    return size == null ? revision : revision + BEFORE_SIZE + size;
  }
}
