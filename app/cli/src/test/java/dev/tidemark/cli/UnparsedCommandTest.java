package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.report.ci.JunitXml;
import dev.tidemark.report.ci.Markdown;
import dev.tidemark.report.ci.NoResult;
import dev.tidemark.report.html.RunHtml;
import dev.tidemark.report.text.GateReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnparsedCommandTest {
  private static final GateReport EARLIER =
      new GateReport(List.of(new GateReport.Untested("a", "b")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run a --trials x ALL",
        "run a ALL --trails 3",
        "run a --commit ALL",
        "status ALL"
      })
  void itLeavesNoEarlierReport(String words, @TempDir Path folder) throws IOException {
    Path xml = Files.writeString(folder.resolve("r.xml"), JunitXml.of(EARLIER));
    Path html = Files.writeString(folder.resolve("r.html"), RunHtml.report(EARLIER));
    Path markdown = Files.writeString(folder.resolve("r.md"), Markdown.of(EARLIER));
    List<String> all =
        List.of("--junit", xml.toString(), "--html=" + html, "--markdown", markdown.toString());

    int code =
        Main.execute(
            Stream.of(words.split(" "))
                .flatMap(word -> word.equals("ALL") ? all.stream() : Stream.of(word))
                .toArray(String[]::new));

    assertThat(code).isEqualTo(3);
    assertThat(xml).hasContent(NoResult.junit());
    assertThat(html).hasContent(NoResult.html());
    assertThat(markdown).hasContent(NoResult.markdown());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--junit", "--html", "--markdown"})
  void aSpecThatSlippedIntoAReportsPlaceIsKept(String flag, @TempDir Path folder)
      throws IOException {
    Path spec =
        Files.writeString(folder.resolve("tidemark.yaml"), "# Tidemark: RISK\n\nversion: 1");

    assertThat(Main.execute("run", flag, spec.toString())).isEqualTo(3);
    assertThat(Main.execute("run", flag, spec.toString(), "next.yaml")).isEqualTo(3);
    assertThat(spec).content().endsWith("version: 1");
  }
}
