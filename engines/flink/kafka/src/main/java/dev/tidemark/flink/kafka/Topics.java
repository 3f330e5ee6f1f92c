package dev.tidemark.flink.kafka;

import dev.tidemark.flink.bind.Site;
import dev.tidemark.spec.Spec;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The topics that exist in a trial, each with the contract's name for it. */
record Topics(Map<String, String> inputs, Map<String, String> outputs) {
  static Topics of(Spec spec) {
    Map<String, String> bindings = spec.pipeline().bindings();
    return new Topics(
        named(spec.contract().inputs().keySet(), bindings),
        named(spec.contract().outputs().keySet(), bindings));
  }

  /** What the spec binds an operator to by its uid or name, whichever topics it uses. */
  static Optional<String> boundTo(Site site, Spec spec) {
    return site.names().stream()
        .map(spec.pipeline().bindings()::get)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** The contract's own name stays, since one that is bound to it may be an operator's. */
  private static Map<String, String> named(Set<String> names, Map<String, String> bindings) {
    Map<String, String> topics = new LinkedHashMap<>();
    for (String name : names) {
      topics.put(name, name);
    }
    bindings.forEach(
        (topic, name) -> {
          if (names.contains(name)) {
            topics.put(topic, name);
          }
        });
    return topics;
  }
}
