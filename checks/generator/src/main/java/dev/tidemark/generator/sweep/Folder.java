package dev.tidemark.generator.sweep;

import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.tidemark.generator.mutations.Mutant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Holds the jars in {@code lib}, and each case's spec as {@code SEED/CONTRACT[.MUTATION].yaml}. */
public final class Folder {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER, YAMLGenerator.Feature.SPLIT_LINES)
          .enable(
              YAMLGenerator.Feature.MINIMIZE_QUOTES,
              YAMLGenerator.Feature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
          .build();

  final Path path;

  /** Copies the jars that the build has left in {@code lib}. */
  public Folder(Path path, Path lib) throws IOException {
    this.path = path.toAbsolutePath().normalize();
    try (Stream<Path> files = Files.walk(lib)) {
      for (Path jar : files.filter(Files::isRegularFile).toList()) {
        Path copy = path.resolve("lib").resolve(lib.relativize(jar));
        Files.createDirectories(copy.getParent());
        Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  Path write(Case each) throws IOException {
    Path file = path.resolve(each.name() + ".yaml");
    Files.createDirectories(file.getParent());
    Mutant mutant = each.mutant();
    String what = mutant == null ? "The job is right." : "Its mistake: " + mutant.name() + ".";
    String heading = "# " + each.job().summary() + ". " + what + "\n";
    return Files.writeString(file, heading + YAML.writeValueAsString(withItsOrigin(each)));
  }

  /** Writes what the trades come from, and returns the spec that names it. */
  private Map<String, Object> withItsOrigin(Case each) throws IOException {
    Map<String, Object> spec = each.spec();
    if (each.origin() == Origin.RECORDED) {
      Files.write(
          path.resolve(each.name() + ".jsonl"),
          RecordedTrades.lines(each.job(), each.isPunctual()));
      Relay.at(spec, "workload", "inputs", "trades").put("recorded", each.kind() + ".jsonl");
      Map<String, Object> trades = Relay.at(spec, "contract", "inputs", "trades");
      if (trades.containsKey("time")) {
        trades.put("time-unit", "millis");
      }
    }
    List<Map<String, Object>> chain =
        new ArrayList<>(each.origin() == Origin.CHAINED ? Relay.specs(each) : List.of());
    chain.add(spec);
    for (int next = 1; next < chain.size(); next++) {
      String ending = ".relay-" + next + ".yaml";
      Files.writeString(
          path.resolve(each.name() + ending), YAML.writeValueAsString(chain.get(next - 1)));
      Map<String, Object> input = Relay.at(chain.get(next), "contract", "inputs", "trades");
      input.put("from", each.kind() + ending + "#rows");
      // A drawn job allows as much lateness as its own input has, and not that of a relay's
      // backlog.
      input.put("backlog", "dropped");
      Relay.at(chain.get(next), "assume").put("mirrored-topics", List.of("trades"));
    }
    return spec;
  }
}
