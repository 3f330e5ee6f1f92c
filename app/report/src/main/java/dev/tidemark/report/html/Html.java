package dev.tidemark.report.html;

import dev.tidemark.report.text.Style;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of HTML, SVG or XML. Whatever is put in that is not itself an element is text, and is
 * escaped, so there is no way to pass a user's words off as markup.
 */
public final class Html {
  private static final List<String> WITHOUT_END_TAG = List.of("meta", "link", "input");

  private final String name;
  private final StringBuilder attributes = new StringBuilder();
  private final List<Object> children = new ArrayList<>();

  private record Verbatim(String source) {}

  private Html(String name) {
    this.name = name;
  }

  /** The name may be followed by a dot and a class, as in {@code td.number}. */
  public static Html tag(String name, @Nullable Object... children) {
    int dot = name.indexOf('.');
    Html element =
        dot < 0
            ? new Html(name)
            : new Html(name.substring(0, dot)).with("class", name.substring(dot + 1));
    return element.add(children);
  }

  /** A style sheet or a script of this package, in which a browser would not undo escapes. */
  static Html verbatim(String name, String source) {
    return tag(name, new Verbatim(source));
  }

  /** Tells a live page which element of the next version is this one. */
  Html key(String key) {
    return with("data-key", key);
  }

  /** Nulls are left out, and lists are spread. */
  public Html add(@Nullable Object... more) {
    for (Object child : more) {
      if (child instanceof List<?> list) {
        add(list.toArray());
      } else if (child != null) {
        children.add(child);
      }
    }
    return this;
  }

  public Html with(String attribute, Object value) {
    attributes.append(' ').append(attribute).append("=\"").append(escape(value)).append('"');
    return this;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    writeTo(text);
    return text.toString();
  }

  private void writeTo(StringBuilder text) {
    text.append('<').append(name).append(attributes).append('>');
    for (Object child : children) {
      if (child instanceof Html element) {
        element.writeTo(text);
      } else if (child instanceof Verbatim own) {
        text.append(own.source);
      } else {
        text.append(escape(child));
      }
    }
    if (!WITHOUT_END_TAG.contains(name)) {
      text.append("</").append(name).append('>');
    }
  }

  /** XML cannot hold control characters, lone surrogates or U+FFFE and U+FFFF, even escaped. */
  private static String escape(Object value) {
    StringBuilder text = new StringBuilder();
    Style.inert(value.toString())
        .codePoints()
        .forEach(
            c -> {
              switch (c) {
                case '&' -> text.append("&amp;");
                case '<' -> text.append("&lt;");
                case '>' -> text.append("&gt;");
                case '"' -> text.append("&quot;");
                case 0xFFFE, 0xFFFF -> text.append('\uFFFD');
                default ->
                    text.appendCodePoint(Character.getType(c) == Character.SURROGATE ? 0xFFFD : c);
              }
            });
    return text.toString();
  }
}
