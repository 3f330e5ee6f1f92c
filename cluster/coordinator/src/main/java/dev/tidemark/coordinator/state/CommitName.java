package dev.tidemark.coordinator.state;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayList;
import java.util.List;

/**
 * What a submission's commit is called.
 *
 * @param content the digest of its spec and jars. Labels share verdicts by it, so whatever else a
 *     trial comes to read must join one of the two
 */
record CommitName(String id, String label, String content) {
  private static final int ID_CHARACTERS = 20;
  private static final int LABEL_CHARACTERS = 12;

  static CommitName of(Submission submission) {
    List<String> parts = new ArrayList<>(List.of(submission.spec()));
    submission.jars().forEach(jar -> parts.add(jar.contentSha256()));
    String content = Digests.of(parts);
    String label =
        submission.name().map(Label::text).orElseGet(() -> digestOf(content, submission.harness()));
    return new CommitName(idOf(submission.pipeline(), label, content), label, content);
  }

  private static String idOf(String pipeline, String label, String content) {
    return Digests.of(List.of(pipeline, label, content)).substring(0, ID_CHARACTERS);
  }

  /** The id that this content has if it is submitted with no label. */
  static String unlabelledId(String pipeline, String content, String harness) {
    return idOf(pipeline, digestOf(content, harness), content);
  }

  /** The label of a submission that has none. */
  static String digestOf(String content, String harness) {
    return Digests.of(List.of(content, harness)).substring(0, LABEL_CHARACTERS);
  }

  static long hashOf(String id) {
    return Long.parseLong(id.substring(0, 15), 16);
  }
}
