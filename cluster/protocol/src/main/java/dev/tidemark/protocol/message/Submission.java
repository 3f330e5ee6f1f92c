package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a run. The chunks of its jars are uploaded first.
 *
 * @param label the commit's label; null for a digest of the content and the harness version
 * @param uploadMillis how long the client took to read and upload the jars
 * @param id drawn at random for each submit. A repeat that has it gets the same run, whatever has
 *     become of that, and changes nothing
 * @param build null if its failures are to count only for its very content
 * @param restamped set by the leader for a rebuild: by entry, a stamp in which it differs from the
 *     build whose jars take its place
 */
public record Submission(
    String pipeline,
    @Nullable String label,
    String harness,
    String spec,
    List<Jar> jars,
    RunOptions options,
    long uploadMillis,
    @Nullable String id,
    @Nullable Build build,
    @Nullable Map<String, String> restamped) {

  /** An older replica would drop {@link #build} and {@link #restamped}. */
  public static final ClusterVersion BUILDS_SINCE = new ClusterVersion(0, 8);

  /**
   * The job under test, apart from the size of its trials and the release that it follows.
   *
   * @param specSha256 of its spec without those two
   * @param jars how many of the submission's jars are its own. The previous release's come last
   * @param previousSha256 of the previous release's settings; null if it has none
   * @param revision the label without its size. If null, {@link Commit#revisionOf} guesses
   * @param rebuilds set by the leader: the revision's other builds that differ only in stamps
   */
  public record Build(
      String specSha256,
      int jars,
      @Nullable String previousSha256,
      @Nullable String revision,
      @Nullable List<Rebuild> rebuilds) {
    @JsonCreator
    public Build {}

    public Build(String specSha256, int jars, @Nullable String previousSha256) {
      this(specSha256, jars, previousSha256, null, null);
    }

    public Build of(@Nullable String commit) {
      return new Build(specSha256, jars, previousSha256, commit, rebuilds);
    }

    public Build withRebuilds(List<Rebuild> found) {
      return new Build(specSha256, jars, previousSha256, revision, found.isEmpty() ? null : found);
    }
  }

  /**
   * A build that is not run, and for which the submission's jars stand.
   *
   * @param jars the digests of its own jars
   * @param restamped the entries in which its stamps differ
   */
  public record Rebuild(List<String> jars, List<String> restamped) {}

  @JsonCreator
  public Submission {}

  public Submission(
      String pipeline,
      @Nullable String label,
      String harness,
      String spec,
      List<Jar> jars,
      RunOptions options,
      long uploadMillis,
      @Nullable String id) {
    this(pipeline, label, harness, spec, jars, options, uploadMillis, id, null, null);
  }

  public Submission(
      String pipeline,
      @Nullable String label,
      String harness,
      String spec,
      List<Jar> jars,
      RunOptions options,
      long uploadMillis) {
    this(pipeline, label, harness, spec, jars, options, uploadMillis, null);
  }

  public Submission withJars(List<Jar> uploaded, long tookMillis) {
    return new Submission(
        pipeline, label, harness, spec, uploaded, options, tookMillis, id, build, restamped);
  }

  public Submission withLabel(String other) {
    return new Submission(
        pipeline, other, harness, spec, jars, options, uploadMillis, id, build, restamped);
  }

  public Submission withBuild(Build other) {
    return new Submission(
        pipeline, label, harness, spec, jars, options, uploadMillis, id, other, restamped);
  }

  public Submission withOptions(RunOptions other) {
    return new Submission(
        pipeline, label, harness, spec, jars, other, uploadMillis, id, build, restamped);
  }

  public Submission withRestamped(Map<String, String> stamps) {
    return new Submission(
        pipeline,
        label,
        harness,
        spec,
        jars,
        options,
        uploadMillis,
        id,
        build,
        stamps.isEmpty() ? null : stamps);
  }
}
