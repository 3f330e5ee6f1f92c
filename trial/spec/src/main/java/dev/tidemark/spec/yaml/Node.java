package dev.tidemark.spec.yaml;

import dev.tidemark.spec.text.Mistake;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One value of a document, with the place where it was written. Once {@link Conformer} has held it
 * to a shape, every setting of a section is there, if only as absent, and scalars are parsed.
 */
public final class Node {
  enum Kind {
    ABSENT,
    SCALAR,
    LIST,
    MAP
  }

  final Kind kind;

  /** A file and line, or a {@code --set} flag. */
  final String place;

  final String text;
  final List<Node> items = new ArrayList<>();
  final Map<String, Node> entries = new LinkedHashMap<>();
  String path = "";
  boolean defaulted;
  boolean listed;
  @Nullable Object value;
  @Nullable Path includedFrom;

  Node(Kind kind, String place, String text) {
    this.kind = kind;
    this.place = place;
    this.text = text;
  }

  public Node at(String key) {
    return Objects.requireNonNull(entries.get(key), key);
  }

  /** Whether it has a value, be that its default. */
  public boolean present() {
    return kind != Kind.ABSENT;
  }

  /** Whether the user wrote it. */
  public boolean given() {
    return present() && !defaulted;
  }

  /** Whether a list was written as one, and not as its lone item. */
  public boolean listed() {
    return listed;
  }

  /** The file that it was written in, unless that is the document itself. */
  public @Nullable Path includedFrom() {
    return includedFrom;
  }

  public List<Node> items() {
    return items;
  }

  public Map<String, Node> entries() {
    return entries;
  }

  public <T> T as(Class<T> type) {
    return type.cast(Objects.requireNonNull(value, path));
  }

  public String text() {
    return as(String.class);
  }

  public @Nullable String textOrNull() {
    return present() ? text() : null;
  }

  public long asLong() {
    return as(Long.class);
  }

  public int asInt() {
    return Math.toIntExact(asLong());
  }

  public double asDouble() {
    return as(Double.class);
  }

  public boolean asBoolean() {
    return as(Boolean.class);
  }

  public <T> List<T> list(Function<Node, T> read) {
    return items.stream().map(read).toList();
  }

  public <T> Map<String, T> map(Function<Node, T> read) {
    Map<String, T> result = new LinkedHashMap<>();
    entries.forEach((key, entry) -> result.put(key, read.apply(entry)));
    return result;
  }

  /** This node if the user wrote it, or else the other. */
  public Node or(Node other) {
    return given() ? this : other;
  }

  public BadInputException error(String message) {
    return new BadInputException(place + ": " + (path.isEmpty() ? "" : path + ": ") + message);
  }

  /** Runs a step, and reports its mistake at the nearest place below this node. */
  public <T> T attempt(Supplier<T> step) {
    try {
      return step.get();
    } catch (Mistake mistake) {
      Node nearest = this;
      for (String key : mistake.path()) {
        Node next = nearest.entries.get(key);
        if (next == null) {
          break;
        }
        nearest = next;
      }
      throw nearest.error(mistake.reason());
    }
  }
}
