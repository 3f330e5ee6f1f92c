package dev.tidemark.explain.place;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Section;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class ChangedLinesTest {
  private static final String GREEN =
      """
      class Job {
        long run(java.util.List<Long> seen, long qty) {
          long net = qty * 2;
          seen.add(net);
          seen.removeIf(each -> each > 9);
          return net;
        }
      }
      """;

  @TempDir Path folder;

  private byte[] compiled(String source) throws IOException {
    Path file = Files.writeString(folder.resolve("Job.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-g", "-proc:none", "" + file))
        .isZero();
    return Files.readAllBytes(folder.resolve("Job.class"));
  }

  private List<String> changed(String from, String to) throws IOException {
    return ChangedLines.inClass(
        compiled(GREEN),
        compiled(GREEN.replace(from, to)),
        IntStream.range(1, 20).boxed().toList());
  }

  @Test
  void aLineThatHasOnlyMovedHasNotChanged() throws IOException {
    assertThat(changed("qty * 2", "qty * 3")).containsExactly("Job.java:3");
    assertThat(changed("each > 9", "each >= 9")).containsExactly("Job.java:5");
    assertThat(changed("long net", "long other = 1;\nlong net")).containsExactly("Job.java:3");
    assertThat(changed("class", "\n\nclass")).isEmpty();
    assertThat(changed("seen.add(net);\n", "")).containsExactly("Job.java:4");
  }

  @Test
  void aSuspectIsMarkedAndTheOtherChangesAreListedBeforeTheCure() {
    Section cause = new Section("", List.of("  Job.java:3, in Job.run: ran.", "Cure"));

    assertThat(
            new ChangedLines(new LinkedHashSet<>(List.of("Job.java:3", "Job.java:5")))
                .markedIn(cause, "abc")
                .lines())
        .containsExactly(
            "  Job.java:3, in Job.run: ran. CHANGED since the pass of abc.",
            "The case also runs these lines, which have changed since the pass of abc: Job.java:5.",
            "Cure");
  }
}
