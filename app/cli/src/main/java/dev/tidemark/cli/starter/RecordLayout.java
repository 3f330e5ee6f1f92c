package dev.tidemark.cli.starter;

import static dev.tidemark.cli.starter.Yaml.quoted;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One way in which an input's records may be written.
 *
 * @param fields each one's description; none where a schema has them
 * @param spellings what follows {@code as}, for those that have one
 * @param sample the file of real records that shows all this
 */
record RecordLayout(
    Map<String, String> fields,
    Map<String, String> spellings,
    @Nullable String template,
    @Nullable String sample) {
  static final RecordLayout OF_SCHEMA = new RecordLayout(Map.of(), Map.of(), null);

  RecordLayout(
      Map<String, String> fields, Map<String, String> spellings, @Nullable String template) {
    this(fields, spellings, template, null);
  }

  static RecordLayout asIn(String sample) {
    return new RecordLayout(Map.of(), Map.of(), null, sample);
  }

  void write(Topic topic, Yaml yaml) {
    if (template == null) {
      topic.writeFormat(yaml);
    } else {
      yaml.confirm(3, "template: " + quoted(template), "the text of a record");
    }
    if (!fields.isEmpty()) {
      yaml.confirm(3, "fields:", "names as in the records, and realistic ranges");
      fields.forEach((name, description) -> yaml.line(4, quoted(name) + ": " + description));
    }
    if (!spellings.isEmpty()) {
      Map<String, String> mapped = new LinkedHashMap<>(spellings);
      mapped.replaceAll(
          (name, spelling) ->
              (name.matches("[\\w.]+") ? name : "`" + name + "`") + " as " + spelling);
      yaml.confirm(
          3, "versions: {v1: {fields: " + Yaml.inline(mapped) + "}}", "how these are spelt");
    }
  }
}
