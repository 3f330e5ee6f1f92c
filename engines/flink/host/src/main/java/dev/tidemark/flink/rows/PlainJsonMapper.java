package dev.tidemark.flink.rows;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonGenerator;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonProcessingException;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.ArrayNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.DecimalNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.DoubleNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.IntNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.LongNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.ObjectNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.TextNode;

/**
 * Takes the place of the mapper in Flink's JSON format, for which Jackson sets up a generator and a
 * provider for each key and each value. Flink still turns the row into a tree. This class writes a
 * tree of numbers and of text that needs no escapes, and leaves any other to Jackson.
 */
public final class PlainJsonMapper extends ObjectMapper {
  private static final long serialVersionUID = 1;

  /** A sign and 19 digits. */
  private static final int LONGEST_NUMBER = 20;

  /** Flink's decimals have no larger scale, and Jackson refuses a huge one. */
  private static final int MOST_SCALE = 38;

  private final boolean plainDecimals;
  private byte[] bytes = new byte[256];
  private int size;

  @SuppressWarnings("deprecation") // It is the feature that Flink sets.
  public PlainJsonMapper(ObjectMapper flinks) {
    super(flinks);
    plainDecimals = flinks.isEnabled(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN);
  }

  @Override
  public byte[] writeValueAsBytes(Object value) throws JsonProcessingException {
    size = 0;
    return value instanceof ObjectNode row && object(row)
        ? Arrays.copyOf(bytes, size)
        : super.writeValueAsBytes(value);
  }

  /** This and the methods below return false for what they cannot write. */
  @SuppressWarnings("deprecation") // Flink 1.20's Jackson has no other way.
  private boolean object(ObjectNode object) {
    put('{');
    for (Iterator<Map.Entry<String, JsonNode>> fields = object.fields(); fields.hasNext(); ) {
      Map.Entry<String, JsonNode> field = fields.next();
      if (!text(field.getKey())) {
        return false;
      }
      put(':');
      if (!value(field.getValue())) {
        return false;
      }
      if (fields.hasNext()) {
        put(',');
      }
    }
    put('}');
    return true;
  }

  private boolean value(JsonNode node) {
    if (node instanceof LongNode number) {
      return whole(number.longValue());
    } else if (node instanceof TextNode text) {
      return text.textValue() != null && text(text.textValue());
    } else if (node instanceof IntNode number) {
      return whole(number.longValue());
    }
    return rarerValue(node);
  }

  private boolean rarerValue(JsonNode node) {
    if (node instanceof DecimalNode) {
      var number = node.decimalValue();
      return Math.abs(number.scale()) <= MOST_SCALE
          && unquoted(plainDecimals ? number.toPlainString() : number.toString());
    } else if (node instanceof DoubleNode) {
      return Double.isFinite(node.doubleValue()) && unquoted(node.asText());
    } else if (node instanceof ObjectNode object) {
      return object(object);
    } else if (node instanceof ArrayNode array) {
      return array(array);
    }
    return (node.isBoolean() || node.isNull() || node.isShort()) && unquoted(node.asText());
  }

  private boolean array(ArrayNode array) {
    put('[');
    for (int i = 0; i < array.size(); i++) {
      if (i > 0) {
        put(',');
      }
      if (!value(array.get(i))) {
        return false;
      }
    }
    put(']');
    return true;
  }

  private boolean text(String text) {
    put('"');
    boolean plain = unquoted(text);
    put('"');
    return plain;
  }

  private boolean unquoted(String text) {
    makeRoom(text.length());
    byte[] to = bytes;
    int at = size;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        return false;
      }
      to[at + i] = (byte) next;
    }
    size = at + text.length();
    return true;
  }

  private boolean whole(long number) {
    makeRoom(LONGEST_NUMBER);
    byte[] to = bytes;
    int end = size + LONGEST_NUMBER;
    int at = end;
    // Every long has a negative twin, so the digits are taken from that.
    long rest = number < 0 ? number : -number;
    do {
      to[--at] = (byte) ('0' - rest % 10);
      rest /= 10;
    } while (rest != 0);
    if (number < 0) {
      to[--at] = '-';
    }
    System.arraycopy(to, at, to, size, end - at);
    size += end - at;
    return true;
  }

  private void put(char next) {
    makeRoom(1);
    bytes[size++] = (byte) next;
  }

  private void makeRoom(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + more));
    }
  }
}
