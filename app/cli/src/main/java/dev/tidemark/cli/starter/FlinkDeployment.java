package dev.tidemark.cli.starter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.tidemark.cli.support.Console;
import dev.tidemark.report.text.Style;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads the resource of Flink's Kubernetes operator. The command line goes before it. */
final class FlinkDeployment {
  private static final String FLINK_CONTAINER = "flink-main-container";
  private static final Pattern SECRET =
      Pattern.compile("(?i)password|secret|token|credential|jaas|(access|api|account).?key");

  private FlinkDeployment() {}

  static void addTo(Deployment job, Path file) {
    JsonNode resource = resourceIn(file);
    JsonNode spec = resource.path("spec");
    JsonNode submitted = spec.path("job");
    job.name = resource.path("metadata").path("name").textValue();
    if (job.entryPoint == null) {
      job.entryPoint = submitted.path("entryClass").textValue();
    }
    if (job.flinkVersion == null && spec.hasNonNull("flinkVersion")) {
      String minor = spec.path("flinkVersion").asText().replace("v", "").replace('_', '.');
      job.flinkVersion = withPatch(minor, spec.path("image").asText());
    }
    if (submitted.path("parallelism").asInt() > 0) {
      job.parallelism = submitted.path("parallelism").asInt();
    }
    if (job.arguments.isEmpty()) {
      submitted.path("args").forEach(argument -> job.arguments.add(argument.asText()));
    }
    addSettings("", spec.path("flinkConfiguration"), job.configuration);
    for (JsonNode pod : List.of(spec.path("jobManager"), spec.path("taskManager"), spec)) {
      for (JsonNode container : pod.path("podTemplate").path("spec").path("containers")) {
        if (container.path("name").asText().equals(FLINK_CONTAINER)) {
          container
              .path("env")
              .forEach(
                  each -> add(each.path("name").asText(), each.path("value"), job.environment));
        }
      }
    }
  }

  /** The patch is that of the image's tag, if that names one of the release and no other. */
  static String withPatch(String minor, String image) {
    String name = image.replaceFirst("@.*", "").replaceFirst(".*/", "");
    List<String> named =
        Pattern.compile("(?<![\\d.])" + Pattern.quote(minor) + "\\.\\d{1,2}(?![\\d.])")
            .matcher(name.replaceFirst("[^:]*", ""))
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();
    return named.size() == 1 ? named.get(0) : minor;
  }

  private static void addSettings(String name, JsonNode value, Map<String, String> settings) {
    value
        .properties()
        .forEach(
            each ->
                addSettings(
                    name.isEmpty() ? each.getKey() : name + "." + each.getKey(),
                    each.getValue(),
                    settings));
    if (value.isValueNode() && !name.isEmpty()) {
      add(name, value, settings);
    }
  }

  /** A spec is stored and copied, so it gets no secret. */
  private static void add(String name, JsonNode value, Map<String, String> into) {
    boolean known = value.isValueNode() && !SECRET.matcher(name).find();
    if (into.putIfAbsent(name, known ? value.asText() : "unknown") == null && !known) {
      Console.note(
          "warning: the draft has \"unknown\" for "
              + Style.inert(name)
              + ", which is secret or set elsewhere.");
    }
  }

  private static JsonNode resourceIn(Path file) {
    List<JsonNode> found;
    try (MappingIterator<JsonNode> documents =
        new YAMLMapper().readerFor(JsonNode.class).readValues(file.toFile())) {
      found =
          documents.readAll().stream()
              .filter(each -> each.path("kind").asText().matches("Flink(Deployment|SessionJob)"))
              .toList();
    } catch (IOException e) {
      throw new BadInputException(
          "Cannot read " + file + " as YAML. Render a Helm template first. " + e.getMessage(), e);
    }
    if (found.size() != 1) {
      throw new BadInputException(
          file + " must hold one FlinkDeployment, and holds " + found.size() + ".");
    }
    return found.get(0);
  }
}
