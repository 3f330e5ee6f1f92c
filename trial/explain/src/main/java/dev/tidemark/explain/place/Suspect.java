package dev.tidemark.explain.place;

import org.jspecify.annotations.Nullable;

/**
 * A line that may hold the mistake.
 *
 * @param where such as {@code ExposureJob.java:154}
 * @param code its class and method, or the line of SQL itself
 * @param mend the change to it with which the job passes, if one was found
 * @param why what else speaks against it
 */
public record Suspect(String where, String code, @Nullable String mend, String why) {
  public String inWords() {
    return "%s, %s: %s".formatted(where, code, mend == null ? why : "the job passes " + mend);
  }
}
