package dev.tidemark.spec;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A trial feeds any output to any input, but production links two jobs only by a topic. A job runs
 * only if each of its topics has the name of an input or output, or is bound to one. So the two
 * specs say which topics their jobs have.
 */
public final class LinkedTopics {
  private LinkedTopics() {}

  /** By chained input, a sentence on how its topic differs from the one that is written. */
  public static Map<String, String> differences(Spec reader) {
    Map<String, String> found = new TreeMap<>();
    Logs logs = reader.logsOrNone();
    logs.chained()
        .forEach(
            (input, link) -> {
              PipelineSpec writer = logs.jobs().get(link.job()).spec().pipeline();
              List<String> written = topicsOf(writer, link.output());
              List<String> read = topicsOf(reader.pipeline(), input);
              if (haveTopics(writer, reader.pipeline()) && Collections.disjoint(written, read)) {
                found.put(
                    input,
                    "%s writes %s, and %s reads %s."
                        .formatted(
                            writer.name(),
                            String.join(" or ", written),
                            reader.pipeline().name(),
                            String.join(" or ", read)));
              }
            });
    return found;
  }

  /** A pipeline on Tidemark's own API knows only the names of its spec. */
  private static boolean haveTopics(PipelineSpec writer, PipelineSpec reader) {
    return writer.engine() == PipelineSpec.Engine.FLINK
        && reader.engine() == PipelineSpec.Engine.FLINK;
  }

  private static List<String> topicsOf(PipelineSpec job, String name) {
    List<String> bound =
        job.bindings().entrySet().stream()
            .filter(binding -> binding.getValue().equals(name))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return bound.isEmpty() ? List.of(name) : bound;
  }
}
