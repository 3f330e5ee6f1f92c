package dev.tidemark.spec.yaml;

import dev.tidemark.spec.text.Nearest;
import dev.tidemark.spec.yaml.Node.Kind;
import dev.tidemark.verdict.BadInputException;
import java.io.StringReader;
import java.util.function.IntFunction;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.CollectionStartEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.ScalarEvent;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.Parser;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.scanner.ScannerException;

/** Parses YAML to {@link Node}s. It builds no Java object that the text names. */
public final class YamlReader {
  /** Counted with aliases expanded, since a few lines of them can stand for billions. */
  private static final int MAX_NODES = 1_100_000;

  private static final int MAX_DEPTH = 50;

  /** The library's time grows with the square of a line's length. */
  private static final int MAX_LINE = 1_000_000;

  /**
   * Stands for a question mark after a word while the library reads. YAML 1.2 allows one in a list
   * such as {@code [START, END?]}, and the library does not. Unicode keeps this code free for such
   * uses.
   */
  private static final String QUESTION_MARK = "\uFDD0";

  private final IntFunction<String> placeOfLine;
  private int nodes;

  private YamlReader(IntFunction<String> placeOfLine) {
    this.placeOfLine = placeOfLine;
  }

  public static Node read(String yaml, String fileName) {
    return read(yaml, line -> fileName + ":" + line);
  }

  static Node read(String written, IntFunction<String> placeOfLine) {
    String yaml = written.replaceAll("(?<=[\\p{L}\\p{N}_])\\?", QUESTION_MARK);
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Integer.MAX_VALUE);
    refuseLongLines(yaml, placeOfLine);
    try {
      check(yaml, options, placeOfLine);
      var root = new Yaml(options).compose(new StringReader(yaml));
      return root == null
          ? new Node(Kind.ABSENT, placeOfLine.apply(1), "")
          : new YamlReader(placeOfLine).convert(root, root.getStartMark(), 0);
    } catch (MarkedYAMLException e) {
      Mark mark = e.getProblemMark();
      String context =
          e.getContext() == null || e.getContextMark() == null
              ? ""
              : " (" + e.getContext() + " from line " + (e.getContextMark().getLine() + 1) + ")";
      throw new BadInputException(
          placeOfLine.apply(mark.getLine() + 1)
              + ": not valid YAML: "
              + e.getProblem()
              + context
              + invisible(yaml, mark.getLine()),
          e);
    } catch (YAMLException e) {
      throw new BadInputException(placeOfLine.apply(1) + ": not valid YAML: " + e.getMessage(), e);
    }
  }

  private static void refuseLongLines(String yaml, IntFunction<String> placeOfLine) {
    long fitting = yaml.lines().takeWhile(line -> line.length() <= MAX_LINE).count();
    if (fitting < yaml.lines().count()) {
      throw new BadInputException(
          placeOfLine.apply((int) fitting + 1) + ": a line holds at most a million characters");
    }
  }

  /** Reads the text once through, since the library gives some mistakes no place. */
  private static void check(String yaml, LoaderOptions options, IntFunction<String> placeOfLine) {
    StreamReader text = new StreamReader(yaml);
    Parser parser = new ParserImpl(text, options);
    try {
      while (parser.peekEvent() != null) {
        refuseTag(parser.getEvent(), placeOfLine);
      }
    } catch (IllegalArgumentException badEscape) {
      throw new ScannerException(null, null, "an escape stands for no character", text.getMark());
    }
  }

  /**
   * YAML takes the sign in {@code filter: ! cancelled} for a tag, and leaves it out of the value.
   */
  private static void refuseTag(Event event, IntFunction<String> placeOfLine) {
    String tag =
        event instanceof ScalarEvent scalar
            ? scalar.getTag()
            : event instanceof CollectionStartEvent start ? start.getTag() : null;
    if (tag != null && Tag.standardTags.stream().map(Tag::getValue).noneMatch(tag::equals)) {
      throw new BadInputException(
          placeOfLine.apply(event.getStartMark().getLine() + 1)
              + ": YAML takes a leading '!' for a tag; put the value in quotes, or write 'not'");
    }
  }

  /** Text from a web page has spaces that YAML takes for letters. It may trip a line later. */
  private static String invisible(String yaml, int line) {
    boolean found =
        yaml.lines()
            .limit(line + 1L)
            .skip(Math.max(0, line - 1))
            .anyMatch(text -> text.contains("\u00A0"));
    return found ? ". This line or the one before has a no-break space; type a plain one" : "";
  }

  /** A map's value is placed at its key, which is the line that people look for. */
  private Node convert(org.yaml.snakeyaml.nodes.Node source, Mark mark, int depth) {
    String place = placeOfLine.apply(mark.getLine() + 1);
    if (++nodes > MAX_NODES || depth > MAX_DEPTH) {
      throw new BadInputException(
          place + ": a spec holds at most " + MAX_NODES + " values, " + MAX_DEPTH + " deep");
    }
    if (source instanceof ScalarNode scalar) {
      Kind kind = scalar.getTag().equals(Tag.NULL) ? Kind.ABSENT : Kind.SCALAR;
      return new Node(kind, place, textOf(scalar));
    }
    if (source instanceof SequenceNode sequence) {
      Node list = new Node(Kind.LIST, place, "");
      for (var item : sequence.getValue()) {
        list.items.add(convert(item, item.getStartMark(), depth + 1));
      }
      return list;
    }
    Node map = new Node(Kind.MAP, place, "");
    Node merged = new Node(Kind.MAP, place, "");
    for (NodeTuple tuple : ((MappingNode) source).getValue()) {
      Node value = convert(tuple.getValueNode(), tuple.getKeyNode().getStartMark(), depth + 1);
      if (!(tuple.getKeyNode() instanceof ScalarNode key)) {
        throw value.error("a key must be plain text");
      }
      if (key.getTag().equals(Tag.MERGE)) {
        merge(value, merged);
        continue;
      }
      Node earlier = map.entries.putIfAbsent(textOf(key), value);
      if (earlier != null) {
        throw value.error(
            "the key " + Nearest.quoted(textOf(key)) + " is also at " + earlier.place);
      }
    }
    merged.entries.forEach(map.entries::putIfAbsent);
    return map;
  }

  private static String textOf(ScalarNode scalar) {
    return scalar.getValue().replace(QUESTION_MARK, "?");
  }

  /** YAML's {@code <<}, done here because the library's own hides duplicate keys. */
  private static void merge(Node from, Node into) {
    if (from.kind != Kind.MAP && from.kind != Kind.LIST) {
      throw from.error("'<<' merges a map, or a list of maps");
    }
    from.entries.forEach(into.entries::putIfAbsent);
    from.items.forEach(item -> merge(item, into));
  }
}
