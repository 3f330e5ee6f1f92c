package dev.tidemark.logs.chain;

import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Names;
import dev.tidemark.workload.format.Misfit;

/** The findings about a topic between two jobs. */
public final class ChainWords {
  private static final int LONGEST_EXAMPLE = 500;

  private static final String TOPIC = "the topic ";

  private ChainWords() {}

  static Finding finding(Link link, Flaw flaw, JobRun last, Results.Difference difference) {
    Topic topic = link.topic;
    int rows = link.count(flaw);
    String cause =
        flaw == Flaw.REPEATS
            ? "%s needs each row of the topic '%s' once, and %s promises only %s: it repeated %d."
                .formatted(
                    last.name(),
                    topic.name,
                    link.writer.name(),
                    Names.of(topic.output.guarantee()),
                    rows)
            : "%s needs each key's rows in the topic '%s' in order, and %s does not promise that: %d lie out of order, or in another partition than their key's first."
                .formatted(last.name(), topic.name, link.writer.name(), rows);
    String effect =
        " So '%s' lacks %d rows of the chain without faults, and has %d others. %s."
            .formatted(
                difference.output(),
                difference.lacking(),
                difference.surplus(),
                difference
                    .example()
                    .substring(0, Math.min(LONGEST_EXAMPLE, difference.example().length())));
    String cure =
        flaw == Flaw.REPEATS
            ? " Write the topic exactly once, or deduplicate after it."
            : " Give the topic's records the reader's key, keep their order on the way to the sink and say 'order: by-key', or sort them after it.";
    return about(
        topic,
        flaw == Flaw.REPEATS ? FindingKind.DUPLICATE : FindingKind.OUT_OF_ORDER,
        rows,
        cause + effect + cure);
  }

  static Finding lostBacklog(Link link, JobRun reader, String input, long count, String effect) {
    return about(
        link.topic,
        FindingKind.LOST,
        count,
        "After a fault upstream, the backlog of %s comes late in the topic '%s'. So the job %s %s, which it does not when no job has a fault. Allow more disorder, lateness or idleness, give late events an output, or keep the topic in the order of time. %s"
            .formatted(
                link.writer.name(), link.topic.name, reader.name(), effect, allowance(input)));
  }

  static String backlogInDoubt(Link link, JobRun reader, String input, String why) {
    return "events of the topic '%s' came late to %s, and it is unknown whether a fault upstream lost them, as %s. %s"
        .formatted(link.topic.name, reader.name(), why, allowance(input));
  }

  private static String allowance(String input) {
    return "To accept that loss, give the input %s 'backlog: dropped'.".formatted(input);
  }

  /** Why a reader's contract has no true values for a row of a topic. */
  public static String misfit(Link link, Spec reader, Misfit misfit) {
    return "%s wrote a row to '%s' that the contract of %s cannot take: %s."
        .formatted(
            link.writer.name(), link.topic.name, reader.pipeline().name(), misfit.getMessage());
  }

  public static Finding malformed(Link link, String message) {
    return about(link.topic, FindingKind.MALFORMED_OUTPUT, 1, message);
  }

  private static Finding about(Topic topic, FindingKind kind, long count, String message) {
    return new Finding(
        kind,
        count,
        topic.lastCommitMillis() - topic.epochMillis,
        message,
        topic.name,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        TOPIC + topic.name);
  }

  public static boolean isAboutATopic(Finding finding) {
    return (TOPIC + finding.output()).equals(finding.stage());
  }
}
