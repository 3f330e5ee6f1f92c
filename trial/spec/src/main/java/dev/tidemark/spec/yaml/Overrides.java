package dev.tidemark.spec.yaml;

import dev.tidemark.spec.text.Nearest;
import dev.tidemark.spec.yaml.Node.Kind;
import dev.tidemark.spec.yaml.Shape.ListOf;
import dev.tidemark.spec.yaml.Shape.MapOf;
import dev.tidemark.spec.yaml.Shape.Scalar;
import dev.tidemark.spec.yaml.Shape.Section;
import dev.tidemark.verdict.BadInputException;
import java.util.Comparator;
import java.util.List;

/**
 * Applies one {@code --set path=value} to a document before it is checked. The shape guides the
 * walk, so names may hold dots, and a scalar's text is taken as it is, without YAML's quoting.
 */
public final class Overrides {
  private final String place;
  private final String value;

  private Overrides(String place, String value) {
    this.place = place;
    this.value = value;
  }

  public static Node apply(Node document, Shape shape, String assignment) {
    int equals = assignment.indexOf('=');
    String path = equals < 0 ? "" : assignment.substring(0, equals).strip();
    if (path.isEmpty() || path.endsWith(".")) {
      throw new BadInputException(
          "--set " + Nearest.quoted(assignment) + ": write path=value, as in workload.keys=500");
    }
    return new Overrides("--set " + path, assignment.substring(equals + 1))
        .set(document, shape, path);
  }

  private Node set(Node node, Shape shape, String path) {
    if (path.isEmpty()) {
      return shape instanceof Scalar
          ? new Node(Kind.SCALAR, place, value)
          : YamlReader.read(value, line -> place);
    }
    String key = path.contains(".") ? path.substring(0, path.indexOf('.')) : path;
    if (shape instanceof Scalar) {
      throw error("'" + key + "' is below a setting that holds one value");
    }
    if (shape instanceof ListOf list) {
      return setItem(node, list, key, rest(path, key));
    }
    Node map = Conformer.asMap(node, shape);
    Shape inner;
    if (shape instanceof Section section) {
      String unknown = Nearest.unknown("key", key, section.keys());
      inner = section.find(key).orElseThrow(() -> error(unknown)).shape();
    } else {
      inner = ((MapOf) shape).value();
      key =
          inner instanceof Section || inner instanceof MapOf ? nameIn(map, inner, path, key) : path;
    }
    Node old = map.entries.getOrDefault(key, new Node(Kind.ABSENT, place, ""));
    map.entries.put(key, set(old, inner, rest(path, key)));
    return map;
  }

  /** The longest name that the path starts with. One setting alone cannot make a whole entry. */
  private String nameIn(Node map, Shape entry, String path, String firstKey) {
    String name =
        map.entries.keySet().stream()
            .filter(known -> (path + ".").startsWith(known + "."))
            .max(Comparator.comparingInt(String::length))
            .orElse(firstKey);
    boolean partial =
        !name.equals(path)
            && (!(entry instanceof Section section)
                || section.settings().stream().anyMatch(Setting::required)
                || Nearest.isSlip(name, map.entries.keySet()));
    if (partial && !map.entries.containsKey(name)) {
      throw error(Nearest.unknown("name", name, map.entries.keySet()));
    }
    return name;
  }

  private Node setItem(Node node, ListOf shape, String index, String rest) {
    Node list = new Node(Kind.LIST, node.place, "");
    list.items.addAll(node.kind == Kind.LIST || !node.present() ? node.items : List.of(node));
    if (!index.matches("\\d{1,9}") || Integer.parseInt(index) > list.items.size()) {
      throw error("'" + index + "' is not a place in the list, from 0 to " + list.items.size());
    }
    int at = Integer.parseInt(index);
    if (at == list.items.size()) {
      list.items.add(new Node(Kind.ABSENT, place, ""));
    }
    list.items.set(at, set(list.items.get(at), shape.item(), rest));
    return list;
  }

  private static String rest(String path, String key) {
    return path.substring(Math.min(path.length(), key.length() + 1));
  }

  private BadInputException error(String message) {
    return new BadInputException(place + ": " + message);
  }
}
