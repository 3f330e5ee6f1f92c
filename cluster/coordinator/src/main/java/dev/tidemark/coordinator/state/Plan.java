package dev.tidemark.coordinator.state;

import dev.tidemark.protocol.message.RunOptions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What is fixed about a run when it is accepted. */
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
    long uploadMillis) {

  private static final Pattern ID = Pattern.compile("r(\\d{1,18})-[0-9a-f]{6}");

  /** The suffix keeps a mistyped id, or one from another cluster, from finding some other run. */
  public String id() {
    return "r" + number + "-" + commit.substring(0, 6);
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
