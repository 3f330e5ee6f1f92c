package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Does what the tutorial says, block by block, and expects each line of output that it shows. */
class TutorialIT {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(\\w+)\n(.*?)^```");
  private static final Pattern SEED = Pattern.compile("explain tidemark.yaml --seed (-?\\d+)");

  private UserProject project;
  private String assignments = "unset TIDEMARK_VERBOSE\n";
  private String seed = "";
  private int commands;

  @Test
  void everyStepDoesWhatThePageShows(@TempDir Path parent) throws Exception {
    project = new UserProject(parent);
    Matcher block = BLOCK.matcher(Files.readString(Tidemark.HOME.resolve("docs/tutorial.md")));
    while (block.find()) {
      String[] firstAndRest = block.group(2).split("\n", 2);
      String file = firstAndRest[0].replaceFirst("^(---|//) ", "");
      switch (block.group(1)) {
        case "console" -> type(block.group(2));
        case "diff" -> patch(file, firstAndRest[1]);
        case "java" -> project.write(file, firstAndRest[1]);
        default -> throw new AssertionError("A block that is not tested: " + block.group());
      }
    }
    assertThat(commands).isGreaterThan(10);
  }

  private void type(String session) throws Exception {
    for (String step : session.substring(2).split("(?m)^\\$ ", -1)) {
      List<String> lines = step.lines().toList();
      String command = lines.get(0).replace("SEED", seed);
      if (command.matches("\\w+=\\S+")) {
        assignments += command + "\n";
        continue;
      }
      commands++;
      String output =
          project.run(assignments + command).expect(command.endsWith("# exits with 1") ? 1 : 0);
      lines.stream().skip(1).forEach(line -> assertThat(output).as(command).contains(line));
      seed = SEED.matcher(output).results().map(found -> found.group(1)).findFirst().orElse(seed);
    }
  }

  private void patch(String file, String hunks) throws IOException {
    String text = Files.readString(project.folder.resolve(file));
    for (String hunk : hunks.split("@@\n", -1)) {
      assertThat(text).containsOnlyOnce(without('+', hunk));
      text = text.replace(without('+', hunk), without('-', hunk));
    }
    project.write(file, text);
  }

  private static String without(char mark, String hunk) {
    return hunk.lines()
        .filter(line -> line.charAt(0) != mark)
        .map(line -> line.substring(1))
        .collect(Collectors.joining("\n"));
  }
}
