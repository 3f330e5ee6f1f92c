package dev.tidemark.spec.yaml;

import dev.tidemark.spec.yaml.Node.Kind;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Replaces a section's {@code include: FILE} with that file's keys, before the document is checked.
 * The section's own keys win, and maps are merged name by name.
 *
 * @param resolve finds a file that the document names
 */
public record Includes(Function<String, Path> resolve, Function<Path, String> read) {
  public static final String KEY = "include";

  /** For each section of the map at that path. */
  public void expand(Node document, List<String> path) {
    Node node = document;
    for (String key : path) {
      node = node.entries.get(key);
      if (node == null) {
        return;
      }
    }
    node.entries.values().forEach(this::expand);
  }

  private void expand(Node section) {
    Node name = section.entries.get(KEY);
    if (name == null || name.kind != Kind.SCALAR) {
      return;
    }
    Path file = name.attempt(() -> resolve.apply(name.text));
    Node included = YamlReader.read(name.attempt(() -> read.apply(file)), file.toString());
    if (included.kind != Kind.MAP) {
      throw name.error(file + " must hold 'key: value' pairs");
    }
    if (included.entries.containsKey(KEY)) {
      throw included.at(KEY).error("an included file cannot include another");
    }
    section.entries.remove(KEY);
    markOrigin(included, file);
    putUnder(section, included);
  }

  private static void markOrigin(Node node, Path file) {
    node.includedFrom = file;
    node.items.forEach(item -> markOrigin(item, file));
    node.entries.values().forEach(entry -> markOrigin(entry, file));
  }

  private static void putUnder(Node own, Node included) {
    Map<String, Node> merged = new LinkedHashMap<>(included.entries);
    own.entries.forEach(
        (key, value) -> {
          Node hidden = merged.put(key, value);
          if (hidden != null && hidden.kind == Kind.MAP && value.kind == Kind.MAP) {
            putUnder(value, hidden);
          }
        });
    own.entries.clear();
    own.entries.putAll(merged);
  }
}
