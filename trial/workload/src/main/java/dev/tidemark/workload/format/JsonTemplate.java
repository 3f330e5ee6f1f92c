package dev.tidemark.workload.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object with its values left out. A job's rows mostly differ in nothing else, and one that
 * fits is read by comparing the text between its values, in a fifth of the time that a parser
 * takes. A row that does not fit is left to the parser.
 */
final class JsonTemplate {
  /**
   * Counts the rows that fit no template. Learning one is dear, so ever fewer of them are tried.
   */
  static final class Misses {
    private long count;

    boolean worthLearning() {
      return Long.bitCount(++count) == 1;
    }
  }

  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /**
   * For each value, the names of all that it lies in, and then its own: {@code order}, {@code
   * order.items}, {@code order.items[2]}.
   */
  final List<List<String>> paths = new ArrayList<>();

  /** The values of the row that fitted last. */
  final JsonScalar[] values;

  /** The text before each value, and after the last. */
  private final Text[] between;

  /** Some bytes, and the same as words. The JDK's comparison costs more than so few bytes do. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Text(byte[] bytes, long[] words, long lastMask) {
    static Text of(byte[] bytes) {
      long[] words = new long[bytes.length / Long.BYTES + 1];
      byte[] padded = Arrays.copyOf(bytes, words.length * Long.BYTES);
      Arrays.setAll(words, word -> (long) Varints.WORD.get(padded, word * Long.BYTES));
      return new Text(bytes, words, (1L << bytes.length % Long.BYTES * Byte.SIZE) - 1);
    }

    boolean isAt(byte[] row, int at) {
      if (at + words.length * Long.BYTES > row.length) {
        return Arrays.equals(row, at, at + bytes.length, bytes, 0, bytes.length);
      }
      int last = words.length - 1;
      long differences =
          ((long) Varints.WORD.get(row, at + last * Long.BYTES) & lastMask) ^ words[last];
      for (int word = 0; word < last; word++) {
        differences |= (long) Varints.WORD.get(row, at + word * Long.BYTES) ^ words[word];
      }
      return differences == 0;
    }
  }

  private JsonTemplate(byte[] row, JsonParser parser) throws IOException {
    List<byte[]> texts = new ArrayList<>();
    List<String> path = new ArrayList<>();
    JsonScalar probe = new JsonScalar();
    int from = 0;
    for (JsonToken last = parser.nextToken(), token;
        (token = parser.nextToken()) != null;
        last = token) {
      if (token.isStructEnd() && last.isStructStart()) {
        throw new IOException("it has an empty array or object, which no value stands for");
      } else if (token.isStructStart()) {
        path.add(nameIn(path, parser.getParsingContext().getParent()));
      } else if (token.isStructEnd() && !path.isEmpty()) {
        path.remove(path.size() - 1);
      } else if (token.isScalarValue()) {
        List<String> own = new ArrayList<>(path);
        own.add(nameIn(path, parser.getParsingContext()));
        paths.add(own);
        int start = (int) parser.currentTokenLocation().getByteOffset();
        if (start < from || !probe.scan(row, start, row.length)) {
          throw new IOException("it has a value that only a parser reads");
        }
        texts.add(Arrays.copyOfRange(row, from, start));
        from = probe.end;
      }
    }
    texts.add(Arrays.copyOfRange(row, from, row.length));
    between = texts.stream().map(Text::of).toArray(Text[]::new);
    values = new JsonScalar[paths.size()];
    Arrays.setAll(values, index -> new JsonScalar());
  }

  /** The template of a row that is one JSON object, or null if it has none. */
  static @Nullable JsonTemplate of(byte[] bytes, int offset, int length) {
    byte[] row = Arrays.copyOfRange(bytes, offset, offset + length);
    try (JsonParser parser = FACTORY.createParser(row)) {
      return row[0] == '{' ? new JsonTemplate(row, parser) : null;
    } catch (IOException unusual) {
      return null;
    }
  }

  private static String nameIn(List<String> path, JsonStreamContext context) {
    String outer = path.isEmpty() ? "" : path.get(path.size() - 1);
    if (context.inArray()) {
      return outer + "[" + context.getCurrentIndex() + "]";
    }
    return path.isEmpty() ? context.getCurrentName() : outer + "." + context.getCurrentName();
  }

  /** Whether a row fits. If so, {@link #values} has its values. */
  boolean scan(byte[] bytes, int offset, int length) {
    int end = offset + length;
    int at = offset;
    for (int index = 0; index < values.length; index++) {
      Text text = between[index];
      if (end - at < text.bytes.length
          || !text.isAt(bytes, at)
          || !values[index].scan(bytes, at + text.bytes.length, end)) {
        return false;
      }
      at = values[index].end;
    }
    Text closing = between[values.length];
    return end - at == closing.bytes.length && closing.isAt(bytes, at);
  }
}
