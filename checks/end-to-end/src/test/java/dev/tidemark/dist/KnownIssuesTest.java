package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The journal, the manual and the tests agree on which bugs are open. */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern NAME = Pattern.compile("<!-- ([\\w-]+) -->");
  private static final Pattern MARK = Pattern.compile("expected to fail: ([\\w-]+)");

  @Test
  void theManualListsExactlyTheOpenBugs() throws IOException {
    String page = Files.readString(ROOT.resolve("docs/known-issues.md"));

    assertThat(NAME.matcher(page).results().map(name -> name.group(1)))
        .containsExactlyInAnyOrderElementsOf(open());
  }

  @Test
  void eachOpenBugHasATestThatIsExpectedToFail() throws IOException {
    Set<String> shown = new TreeSet<>();
    Files.walkFileTree(
        ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes unused) {
            boolean skipped = folder.endsWith("target") || folder.endsWith(".git");
            return skipped ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes unused)
              throws IOException {
            if (file.toString().matches(".*(Test|IT)\\.java") || file.endsWith("repro")) {
              MARK.matcher(Files.readString(file))
                  .results()
                  .forEach(mark -> shown.add(mark.group(1)));
            }
            return FileVisitResult.CONTINUE;
          }
        });

    assertThat(shown).isEqualTo(open());
  }

  private static Set<String> open() throws IOException {
    Set<String> names = new TreeSet<>();
    try (var pages = Files.newDirectoryStream(ROOT.resolve("journal/bugs"), "*.md")) {
      for (Path page : pages) {
        if (Files.readString(page).contains("\nStatus: open")) {
          names.add(page.getFileName().toString().replaceAll("\\.md$", ""));
        }
      }
    }
    return names;
  }
}
