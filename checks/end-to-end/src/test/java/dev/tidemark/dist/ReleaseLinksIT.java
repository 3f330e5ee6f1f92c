package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual as it is shipped, and the journal, which is not. */
class ReleaseLinksIT {
  /** A Markdown link with no scheme: its file, and its heading. */
  private static final Pattern LINK = Pattern.compile("\\]\\(([^):#\\s]*)(?:#([^)\\s]+))?\\)");

  @Test
  void everyLinkLeadsToAFileAndAHeadingOfTheRelease() throws IOException {
    assertThat(deadLinksIn(Tidemark.HOME)).isEmpty();
  }

  private static List<String> deadLinksIn(Path folder) throws IOException {
    List<String> dead = new ArrayList<>();
    for (Path page : pagesIn(folder)) {
      for (Matcher link = LINK.matcher(Files.readString(page)); link.find(); ) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !anchorsOf(target).contains(link.group(2)))) {
          dead.add(folder.relativize(page) + ": " + link.group());
        }
      }
    }
    return dead;
  }

  @Test
  void everyPageIsInItsIndex() throws IOException {
    String readme = Files.readString(Tidemark.HOME.resolve("README.md"));

    assertThat(pagesIn(Tidemark.HOME.resolve("docs")))
        .isNotEmpty()
        .allSatisfy(page -> assertThat(readme).contains("(docs/" + page.getFileName()));
  }

  @Test
  void theJournalHasEveryPageInItsIndexAndNoDeadLink() throws IOException {
    Path journal = Path.of("../../journal");

    for (Path page : pagesIn(journal)) {
      assertThat(Files.readString(page.resolveSibling("README.md")) + "(README.md)")
          .contains("(" + page.getFileName() + ")");
    }
    assertThat(deadLinksIn(journal)).isEmpty();
  }

  private static List<Path> pagesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> anchorsOf(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.matches("#+ .*"))
        .map(
            line ->
                line.replaceFirst("#+ ", "")
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .replace(' ', '-'))
        .toList();
  }
}
