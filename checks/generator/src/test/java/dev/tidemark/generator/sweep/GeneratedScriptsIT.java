package dev.tidemark.generator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.generator.scripts.ChangelogScript;
import dev.tidemark.generator.scripts.TableScript;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small sweep of SQL scripts, in which each right one passes and each mutant fails. */
class GeneratedScriptsIT {
  @TempDir Path folder;

  @Test
  void eachScriptOverChangelogsIsJudgedRightly() throws Exception {
    assertThat(
            ScriptSweep.run(
                ChangelogScript::draw,
                LongStream.rangeClosed(1, 4),
                new Folder(folder, Path.of("target/lib")),
                1))
        .hasSizeGreaterThanOrEqualTo(12)
        .allMatch(ScriptSweep.Judged::isRight);
  }

  @Test
  void eachScriptWithLookupsIsJudgedRightly() throws Exception {
    assertThat(
            ScriptSweep.run(
                TableScript::draw,
                LongStream.rangeClosed(2, 3),
                new Folder(folder, Path.of("target/lib")),
                1))
        .hasSize(7)
        .allMatch(ScriptSweep.Judged::isRight);
  }
}
