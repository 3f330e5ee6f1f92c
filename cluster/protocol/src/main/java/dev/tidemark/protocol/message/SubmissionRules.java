package dev.tidemark.protocol.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.verdict.BadInputException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a submission must satisfy. The client checks before it uploads; the coordinator, again. */
public final class SubmissionRules {

  private static final boolean[] HEX = new boolean[128];

  static {
    "0123456789abcdef".chars().forEach(digit -> HEX[digit] = true);
  }

  private SubmissionRules() {}

  public static void checkRequest(Submission submission) {
    checkName("The pipeline's name", submission.pipeline());
    checkName("The harness version", submission.harness());
    if (submission.label() != null) {
      checkName("The commit's label", submission.label());
    }
    if (submission.size() != null) {
      require(submission.label() != null, "A size needs a label");
      checkName("The size's name", submission.size());
      require(!submission.size().contains(Label.BEFORE_SIZE), "A size's name cannot have an @");
      checkName("The commit's label with its size", submission.name().orElseThrow().text());
    }
    if (submission.id() != null) {
      checkName("The submission's id", submission.id());
    }
    require(submission.spec() != null, "The spec is missing");
    limit("The spec", submission.spec().getBytes(UTF_8).length, Limits.SPEC_BYTES, "bytes");
    checkUnicode("The spec", submission.spec());
    Submission.Build build = submission.build();
    if (build != null) {
      checkDigest(build.specSha256());
      checkDigest(Objects.requireNonNullElse(build.previousSha256(), build.specSha256()));
      require(build.jars() >= 0, "The number of the build's own jars is negative");
    }
    if (submission.hosts() != null) {
      checkDigest(submission.hosts());
    }
    RunOptions options = submission.options();
    require(options != null, "The run's options are missing");
    require(options.trials() >= 1, "A run needs at least 1 trial, not " + options.trials());
    limit("The run", options.trials(), Limits.TRIALS_PER_RUN, "trials");
    require(
        options.recheck() >= 0 && options.recheck() <= 1,
        "The share of passes to recheck must be from 0 to 1, not " + options.recheck());
    limit("The run", options.sets().size(), Limits.SETS_PER_RUN, "--set flags");
    for (String set : options.sets()) {
      require(set != null, "The run's 'sets' has a null in it");
      limit("A --set flag", set.length(), Limits.SET_CHARACTERS, "characters");
    }
    if (options.provenance() != null) {
      options.provenance().check();
    }
    if (options.supersedes() != null) {
      checkName("The name to supersede by", options.supersedes());
    }
  }

  public static void checkJars(List<Jar> jars) {
    require(jars != null, "The list of jars is missing");
    limit("The commit", jars.size(), Limits.JARS_PER_COMMIT, "jars");
    long chunks = 0;
    for (Jar jar : jars) {
      require(jar != null && jar.chunks() != null, "A jar's list of chunks is missing");
      checkName("A jar's name", jar.name());
      checkDigest(jar.contentSha256());
      long bytes = 0;
      for (Jar.Chunk chunk : jar.chunks()) {
        require(chunk != null && chunk.bytes() > 0, "A chunk of " + jar.name() + " is empty");
        checkDigest(chunk.sha256());
        limit("A chunk", chunk.bytes(), Limits.CHUNK_BYTES, "bytes");
        bytes += chunk.bytes();
      }
      limit(jar.name(), bytes, Limits.JAR_BYTES, "bytes");
      limit(jar.name(), jar.unpackedBytes(), Limits.UNPACKED_JAR_BYTES, "bytes when unpacked");
      chunks += jar.chunks().size();
    }
    limit("The commit", chunks, Limits.CHUNKS_PER_COMMIT, "chunks");
  }

  public static boolean isDigest(@Nullable String text) {
    if (text == null || text.length() != 64) {
      return false;
    }
    // No branch for each digit: on a random digest it would be mispredicted a third of the time.
    boolean hex = true;
    for (int i = 0; i < text.length(); i++) {
      char digit = text.charAt(i);
      hex &= digit < HEX.length && HEX[digit];
    }
    return hex;
  }

  public static void checkDigest(@Nullable String text) {
    require(isDigest(text), "A SHA-256 digest must be 64 lower-case hex digits");
  }

  public static void checkName(String what, @Nullable String name) {
    if (name == null || name.isBlank()) {
      throw new BadInputException(what + " is empty");
    }
    limit(what, name.length(), Limits.NAME_CHARACTERS, "characters");
    // Every trial in every message of a worker comes through here, so nothing is allocated.
    for (int i = 0; i < name.length(); i++) {
      if (Character.isISOControl(name.charAt(i))) {
        throw new BadInputException(what + " has a control character");
      }
    }
    checkUnicode(what, name);
  }

  /** Keys and digests are of UTF-8, in which two such texts would be one. */
  private static void checkUnicode(String what, String text) {
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      int point = text.codePointAt(i);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new BadInputException(what + " has half of a surrogate pair");
      }
    }
  }

  public static void limit(String what, long size, long limit, String unit) {
    if (size > limit) {
      throw new BadInputException(
          String.format(Locale.ROOT, "%s has %,d %s; the limit is %,d", what, size, unit, limit));
    }
  }

  public static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadInputException(otherwise);
    }
  }
}
