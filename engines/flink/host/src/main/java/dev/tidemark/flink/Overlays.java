package dev.tidemark.flink;

import dev.tidemark.determinism.load.ClassPath;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.sql.Script;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The jars that take the place of a job's network clients, from the folder beside the host's. */
final class Overlays {
  private static final String CONNECTOR = "org/apache/flink/connector/kafka/sink/KafkaSink.class";
  private static final String RELOCATED_CLIENT =
      "org/apache/flink/kafka/shaded/org/apache/kafka/clients/producer/ProducerRecord.class";
  private static final String POSTGRES_DRIVER = "org/postgresql/Driver.class";

  private static final String AVRO = "org/apache/flink/formats/avro/AvroFormatFactory.class";

  private Overlays() {}

  /** A job with flink-sql-connector-kafka may still use a plain client of its own. */
  static List<Path> before(PipelineSpec pipeline, List<Path> jars) {
    URL host = Overlays.class.getProtectionDomain().getCodeSource().getLocation();
    try {
      Path folder = Path.of(host.toURI()).resolveSibling("overlay");
      List<Path> overlays = new ArrayList<>();
      List<Path> provided = providedFor(pipeline, jars, folder.resolveSibling("connectors"));
      // The first jar with the connector is the one that it is loaded from.
      if (firstWith(
          CONNECTOR, Stream.concat(provided.stream(), jars.stream()).toList(), RELOCATED_CLIENT)) {
        overlays.addAll(jarsIn(folder.resolve("relocated")));
      } else if (provided.isEmpty()) {
        overlays.addAll(relocatedFor(jars, folder));
      }
      overlays.addAll(jarsIn(folder));
      // A job may count on the driver in its cluster's lib folder.
      if (!firstWith(POSTGRES_DRIVER, jars, POSTGRES_DRIVER)) {
        overlays.addAll(jarsIn(folder.resolve("../../postgres/driver").normalize()));
      }
      overlays.addAll(provided);
      return overlays;
    } catch (IOException | URISyntaxException e) {
      throw new EngineFailure("The stand-ins beside " + host + " cannot be listed.", e);
    }
  }

  /** A script gets the Kafka connector and the Avro formats, unless its jars have their own. */
  private static List<Path> providedFor(PipelineSpec pipeline, List<Path> jars, Path folder)
      throws IOException {
    List<Path> provided = new ArrayList<>();
    Script script = Script.among(pipeline.files()).orElse(null);
    if (script != null && !firstWith(CONNECTOR, jars, CONNECTOR)) {
      provided.addAll(jarsIn(folder.resolve("kafka")));
    }
    if (script != null && script.text().contains("avro") && !firstWith(AVRO, jars, AVRO)) {
      provided.addAll(jarsIn(folder.resolve("avro")));
    }
    return provided;
  }

  private static List<Path> relocatedFor(List<Path> jars, Path folder) throws IOException {
    for (Path jar : jars) {
      if (firstWith(CONNECTOR, List.of(jar), CONNECTOR)) {
        Optional<String> target = RelocatedOverlay.clientsPackageIn(jar);
        Optional<Path> usual =
            jarsIn(folder).stream()
                .filter(each -> each.toString().contains("kafka-overlay"))
                .findFirst();
        return target.isEmpty()
            ? List.of()
            : List.of(RelocatedOverlay.of(usual.orElseThrow(), target.get()));
      }
    }
    return List.of();
  }

  /** Whether there is a jar with this file, and the first of them also has the other. */
  private static boolean firstWith(String file, List<Path> jars, String other) {
    for (Path jar : jars.stream().filter(Files::isRegularFile).toList()) {
      try (ClassPath entries = new ClassPath(List.of(jar))) {
        if (entries.has(file)) {
          return entries.has(other);
        }
      }
    }
    return false;
  }

  private static List<Path> jarsIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }
}
