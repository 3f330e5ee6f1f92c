package dev.tidemark.trial;

import dev.tidemark.determinism.load.Stamps;
import dev.tidemark.verdict.BuildStamps;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.jar.JarFile;

/** Shows a trial its jars as the cluster keeps them, also where they are the user's own files. */
record HiddenStamps(BuildStamps stamps) implements Stamps {
  @Override
  public byte[] without(String entry, byte[] content) {
    return stamps.without(entry, content);
  }

  @Override
  public boolean isRemoved(byte[] shown) {
    return BuildStamps.isRemoved(shown);
  }

  @Override
  public boolean hidesLine(String name) {
    return stamps.hidesLine(name);
  }

  /**
   * Many jobs open their manifest for their version, so that is not refused. One that goes through
   * its text or all its lines may miss a stamp without asking for it, and the verdict says so.
   */
  Verdict noting(List<String> openedResources, Verdict verdict) {
    if (!openedResources.contains(JarFile.MANIFEST_NAME)
        || !stamps.mayChange(JarFile.MANIFEST_NAME)) {
      return verdict;
    }
    Scope.Gap gap =
        GapKind.MANIFEST_STAMPS.of(
            "build stamps",
            "the job read its manifest without lines such as Build-Time and Created-By."
                + " 'pipeline.keep: [META-INF/MANIFEST.MF]' shows it those");
    return verdict.withCells(new Scope(List.of(), List.of(gap), null).cells());
  }
}
