package dev.tidemark.spec;

import dev.tidemark.spec.Contract.Envelope;
import dev.tidemark.spec.yaml.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads which fields an input's records hold in their key and their headers. */
final class EnvelopeReader {
  private static final String KEY = "record-key";
  private static final String NONE = "none";
  private static final int MAX_HEADERS = 100;

  private final Node input;
  private final @Nullable MappingSyntax key;
  private final List<String> members;
  private final Map<String, MappingSyntax> headers;

  EnvelopeReader(Node input) {
    this.input = input;
    Node named = input.at(KEY);
    List<String> keyFields = input.at("key").list(Node::text);
    boolean json = input.at("key-format").as(Contract.KeyFormat.class) == Contract.KeyFormat.JSON;
    members = json ? keyFields : List.of();
    if (json && (named.given() || keyFields.isEmpty())) {
      throw input
          .at("key-format")
          .error("a key in JSON has the fields of the input's 'key', and no '" + KEY + "'");
    } else if (json) {
      key = null;
    } else if (named.given()) {
      key = named.text().equals(NONE) ? null : parse(named);
    } else {
      key = keyFields.size() == 1 ? MappingSyntax.sameName(keyFields.get(0)) : null;
    }
    headers = input.at("headers").map(EnvelopeReader::parse);
    if (headers.size() > MAX_HEADERS) {
      throw input.at("headers").error("a record has at most " + MAX_HEADERS + " headers");
    }
    if (key == null && !json && !keyInValue()) {
      throw input
          .at("key-in-value")
          .error("these records have no key: name one with '" + KEY + "'");
    }
  }

  static Envelope usual(Contract.Input input) {
    List<Field> key = input.keyFields();
    return new Envelope(
        key.size() == 1
            ? MappingSyntax.sameName(key.get(0).name()).resolve(KEY, key.get(0), null)
            : null,
        List.of(),
        null);
  }

  /** Whether the spec says that the key or a header holds a field, so that the value need not. */
  boolean holds(String field) {
    return inHeader(field) || (inKey(field) && (input.at(KEY).given() || !keyInValue()));
  }

  /** Whether a value that has no schema leaves a field out. */
  boolean holdsAlone(String field) {
    return inKey(field) ? !keyInValue() : inHeader(field);
  }

  /** Null if the spec says nothing of them, and the key is among those that inputs share. */
  @Nullable Envelope read(Map<String, Field> fields, boolean ownKey) {
    if (!ownKey && !input.at(KEY).given() && headers.isEmpty() && members.isEmpty()) {
      return null;
    }
    List<Mapping> written = new ArrayList<>();
    headers.forEach(
        (name, header) -> written.add(resolve(name, header, fields, input.at("headers").at(name))));
    List<Mapping> object =
        members.stream()
            .map(name -> resolve(name, MappingSyntax.sameName(name), fields, input.at("key")))
            .toList();
    return new Envelope(
        key == null ? null : resolve(KEY, key, fields, input.at(KEY)),
        written,
        object.isEmpty() ? null : object);
  }

  private static Mapping resolve(
      String name, MappingSyntax syntax, Map<String, Field> fields, Node at) {
    Field field = VersionReader.recorded(syntax.field(), fields, at);
    Mapping mapping = at.attempt(() -> syntax.resolve(name, field, null));
    if (mapping.step() > 1 || !Room.of(field, mapping, null).spans(field)) {
      throw at.error("a key or header must be able to hold every value of '" + field.name() + "'");
    }
    return mapping;
  }

  private static MappingSyntax parse(Node node) {
    return node.attempt(() -> MappingSyntax.parse(node.text()));
  }

  private boolean keyInValue() {
    return input.at("key-in-value").asBoolean();
  }

  private boolean inKey(String field) {
    return members.contains(field) || (key != null && key.field().equals(field));
  }

  private boolean inHeader(String field) {
    return headers.values().stream().anyMatch(header -> header.field().equals(field));
  }
}
