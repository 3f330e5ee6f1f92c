package dev.tidemark.worker.runner;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecJson;
import java.nio.file.Path;
import java.util.List;

/** What a trial tests: a spec and its jars on this machine. Equal subjects share a harness. */
public record Subject(String specJson, List<String> jars) {

  public static Subject of(LoadedSpec loaded) {
    return of(SpecJson.write(loaded.spec()), loaded.jars());
  }

  public List<Path> paths() {
    return jars.stream().map(Path::of).toList();
  }

  public static Subject of(String specJson, List<Path> jars) {
    return new Subject(specJson, jars.stream().map(j -> j.toAbsolutePath().toString()).toList());
  }
}
