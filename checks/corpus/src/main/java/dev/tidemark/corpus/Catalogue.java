package dev.tidemark.corpus;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the corpus's jobs. A file is a group, and each of its documents has one spec. */
final class Catalogue {
  private static final ObjectReader READER =
      new YAMLMapper().enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).readerFor(Part.class);

  record Part(String spec, @Nullable List<String> set, Map<String, Variant> jobs) {}

  record Variant(List<Long> seeds, @Nullable List<String> set) {}

  private Catalogue() {}

  static List<Job> read(Path folder) throws IOException {
    List<Job> jobs = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".yaml")).sorted().toList()) {
        String group = file.getFileName().toString().replace(".yaml", "");
        try (MappingIterator<Part> parts = READER.readValues(file.toFile())) {
          for (Part part : parts.readAll()) {
            part.jobs().forEach((name, variant) -> jobs.add(job(group, name, part, variant)));
          }
        }
      }
    }
    return jobs;
  }

  /** The file names a job as {@code contract/job}. */
  private static Job job(String group, String name, Part part, Variant variant) {
    List<String> sets = new ArrayList<>(Objects.requireNonNullElse(part.set(), List.of()));
    sets.addAll(Objects.requireNonNullElse(variant.set(), List.of()));
    return new Job(name.replaceFirst("/", "/" + group + "/"), part.spec(), sets, variant.seeds());
  }
}
