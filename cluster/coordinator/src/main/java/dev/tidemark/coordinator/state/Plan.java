package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.RunOptions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed about a run when it is accepted.
 *
 * @param suffix ends its id; null before cluster version 0.8, where the commit's id does
 */
public record Plan(
    long number,
    String pipeline,
    String label,
    String commit,
    long commitNumber,
    String harness,
    Seeds seeds,
    RunOptions options,
    long acceptedAtMillis,
    long uploadMillis,
    @Nullable String suffix) {

  private static final int SUFFIX_DIGITS = 6;
  private static final Pattern ID = Pattern.compile("r(\\d{1,18})-[0-9a-f]{6}");

  /** The suffix keeps a mistyped id, or one from another cluster, from finding some other run. */
  public String id() {
    return "r" + number + "-" + (suffix == null ? commit.substring(0, SUFFIX_DIGITS) : suffix);
  }

  /**
   * A restore sets the runs' numbers back, and keeps the commits. So this is of the one request.
   */
  static @Nullable String suffixOf(Rows rows, Command.Submit submit, String label) {
    if (!Versions.load(rows).isAtLeast(new ClusterVersion(0, 8))) {
      return null;
    }
    String request = submit.nowMillis() + " " + submit.submission().id() + " " + label;
    return Digests.of(request.getBytes(UTF_8)).substring(0, SUFFIX_DIGITS);
  }

  /** Returns -1 for what is not a run's id. */
  public static long numberOf(String id) {
    Matcher matcher = ID.matcher(id);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
  }

  /**
   * Whether a pass of this seed is in the sample to recheck. The sample is spread evenly over the
   * first three quarters of the run, so that rechecks do not lengthen its tail.
   */
  public boolean samples(long seed) {
    int size = seeds.size();
    int wanted = (int) Math.ceil(size * options.recheck() - 1e-9);
    if (wanted <= 0) {
      return false;
    }
    int stride = Math.max(1, size * 3 / 4 / wanted);
    int index = seeds.indexOf(seed);
    return index % stride == 0 && index / stride < wanted;
  }
}
