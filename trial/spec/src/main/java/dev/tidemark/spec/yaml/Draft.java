package dev.tidemark.spec.yaml;

import dev.tidemark.spec.yaml.Node.Kind;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A path in a document that {@link Conformer} has yet to see, where a value may be filled in. What
 * is written stays, even if it has the wrong shape.
 */
public final class Draft {
  private final Node root;
  private final @Nullable Draft parent;
  private final String key;

  /** What errors name as the origin of the values that are filled in. */
  private final String origin;

  public Draft(Node root) {
    this(root, null, "", root.place);
  }

  private Draft(Node root, @Nullable Draft parent, String key, String origin) {
    this.root = root;
    this.parent = parent;
    this.key = key;
    this.origin = origin;
  }

  public Draft at(String name) {
    return new Draft(root, this, name, origin);
  }

  /** The whole document. */
  public Draft top() {
    return new Draft(root);
  }

  public Draft filledFrom(String place) {
    return new Draft(root, parent, key, place);
  }

  /** The last name in its path. */
  public String key() {
    return key;
  }

  public boolean given() {
    return node().present();
  }

  /** Empty unless it is one value. */
  public String text() {
    return given() ? node().text : "";
  }

  /** The items of a list, or its lone item. */
  public List<String> texts() {
    return node().kind == Kind.SCALAR ? List.of(text()) : node().list(item -> item.text);
  }

  public List<String> keys() {
    return List.copyOf(node().entries.keySet());
  }

  public void fill(String text) {
    if (!given()) {
      put(new Node(Kind.SCALAR, origin, text));
    }
  }

  public void fill(List<String> texts) {
    if (!given() && !texts.isEmpty()) {
      replace(texts);
    }
  }

  public void replace(List<String> texts) {
    Node list = new Node(Kind.LIST, origin, "");
    texts.forEach(text -> list.items.add(new Node(Kind.SCALAR, origin, text)));
    put(list);
  }

  public void replace(String text) {
    put(new Node(Kind.SCALAR, node().place, text));
  }

  /** Makes it an empty map, unless it is given. */
  public Draft opened() {
    if (!given()) {
      put(new Node(Kind.MAP, origin, ""));
    }
    return this;
  }

  /** Turns a section that is written as one value into a map with this key. */
  public Draft spelledOut(String shorthand) {
    Node written = node();
    if (written.kind == Kind.SCALAR) {
      put(new Node(Kind.MAP, written.place, ""));
      at(shorthand).put(written);
    }
    return this;
  }

  /** The file that it was written in, unless that is the document itself. */
  public @Nullable Path includedFrom() {
    return node().includedFrom;
  }

  public BadInputException error(String message) {
    return node().error(message);
  }

  /** Runs a step, and reports its mistake here. */
  public <T> T attempt(Supplier<T> step) {
    return node().attempt(step);
  }

  private Node node() {
    return parent == null
        ? root
        : parent.node().entries.getOrDefault(key, new Node(Kind.ABSENT, origin, ""));
  }

  private void put(Node value) {
    if (parent != null && parent.opened().node().kind == Kind.MAP) {
      parent.node().entries.put(key, value);
    }
  }
}
