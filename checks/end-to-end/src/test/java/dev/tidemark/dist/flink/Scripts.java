package dev.tidemark.dist.flink;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.sql.Script;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** For the tests that vary a script's tables, and are not about what production has. */
final class Scripts {
  private Scripts() {}

  /** Takes the script's tables on trust, and the sources that a stand-in replaces. */
  static LoadedSpec loadTrusting(Path spec, String... sets) {
    List<String> all = new ArrayList<>(List.of(sets));
    Script script = Script.among(SpecFile.load(spec, all).spec().pipeline().files()).orElseThrow();
    all.add("assume.script-tables=true");
    all.add("assume.source-rewinds=" + script.replacedSources().keySet());
    return SpecFile.load(spec, all);
  }
}
