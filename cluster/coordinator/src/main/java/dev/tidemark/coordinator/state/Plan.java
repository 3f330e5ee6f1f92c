package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.verdict.PlannedSeeds;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed about a run when it is accepted.
 *
 * @param suffix ends its id; null before cluster version 0.8, where the commit's id does
 * @param sampleShift where its sample of rechecks begins; null before cluster version 0.9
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
    @Nullable String suffix,
    @Nullable Integer sampleShift) {

  /** The period of the dear seeds. The log depends on it, so it stays if that changes. */
  private static final int SAMPLE_SHIFTS = 16;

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

  /**
   * A run's first seed is a dear one, and a short run would always wait for its cold recheck. So
   * the sample begins at any seed of a period, and dear seeds have their share of it over many
   * runs. The shift goes by the first seed alone, so runs that share verdicts share their rechecks
   * too.
   */
  static @Nullable Integer sampleShiftOf(Rows rows, long firstSeed) {
    return Versions.load(rows).isAtLeast(ClusterVersion.V0_9)
        ? Math.floorMod(firstSeed / PlannedSeeds.ROUND, SAMPLE_SHIFTS)
        : null;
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
    int room = size - (wanted - 1) * stride;
    int index = seeds.indexOf(seed) - Objects.requireNonNullElse(sampleShift, 0) % room;
    return index >= 0 && index % stride == 0 && index / stride < wanted;
  }
}
