package dev.tidemark.verdict;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildStampsTest {
  private static final BuildStamps STAMPS = new BuildStamps(Set.of());
  private static final String MANIFEST = "META-INF/MANIFEST.MF";
  private static final String DATE = "#Mon Jan 04 10:00:00 UTC 2027\n";

  private static String without(String entry, String content) {
    return new String(STAMPS.without(entry, content.getBytes(UTF_8)), UTF_8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void aManifestLosesOnlyTheStampsOfItsMainSection(String end) {
    String built = "Built-By: a long|  name|Title: Zürich|  AG|build-time: 5||Name: a|Branch: b|";

    assertThat(without(MANIFEST, built.replace("|", end)))
        .isEqualTo("Title: Zürich|  AG||Name: a|Branch: b|".replace("|", end));
  }

  @Test
  void aFileIsRemovedOnlyIfItHasBothTheNameAndAStamp() {
    assertThat(BuildStamps.isRemoved(without("a/git.properties", "git.dirty=no").getBytes(UTF_8)))
        .isTrue();
    assertThat(without("version.properties", "version=1.4")).isEqualTo("version=1.4");
    assertThat(without("rules-version.properties", "date=2027")).isEqualTo("date=2027");
  }

  @Test
  void otherPropertiesLoseOnlyTheCommentsThatAToolPutFirst() {
    assertThat(without("rules.properties", "#Limits\n" + DATE + "a=\\\n" + DATE))
        .isEqualTo("#Limits\na=\\\n" + DATE);
    assertThat(without("META-INF/maven/a/b/pom.properties", "#By Maven 3.9\n" + DATE + "version=1"))
        .isEqualTo("version=1");
  }

  @Test
  void whatIsKeptIsLeftAsItIs() {
    BuildStamps keeping = new BuildStamps(Set.of("git.properties", MANIFEST));
    byte[] stamped = (DATE + "git.branch=main").getBytes(UTF_8);

    assertThat(keeping.without("git.properties", stamped)).isEqualTo(stamped);
    assertThat(keeping.hidesLine("Build-Time")).isFalse();
  }

  /** Otherwise a worker, which gets the client's bytes, would see less than a local run. */
  @ParameterizedTest
  @ValueSource(strings = {MANIFEST, "build.properties", "rules.properties", "a/pom.properties"})
  void takingThemOutTwiceChangesNothing(String entry) {
    List<String> pieces =
        List.of("\n", "\r", "\r\n", " ", "#", "\\", "\\u", DATE, "Built-By: a", "date=1", "k: v");
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      String text =
          random
              .ints(random.nextInt(9), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      String once = without(entry, text);
      assertThat(without(entry, once)).as(text).isEqualTo(once);
    }
  }
}
