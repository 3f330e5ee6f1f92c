package dev.tidemark.workload.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads rows that are JSON objects. A field that a row leaves out counts as null. */
final class JsonReader implements RowReader {
  private final JsonFactory factory =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();
  private final Row row;
  private final JsonTemplate.Misses misses = new JsonTemplate.Misses();
  private @Nullable JsonCells usual;

  JsonReader(Row row) {
    this.row = row;
    row.readFromText();
  }

  @Override
  public boolean read(byte[] bytes, int offset, int length) {
    if (usual != null && usual.read(bytes, offset, length)) {
      return true;
    }
    boolean readable = parse(bytes, offset, length);
    if (readable && misses.worthLearning()) {
      usual = JsonCells.of(JsonTemplate.of(bytes, offset, length), row);
    }
    return readable;
  }

  private boolean parse(byte[] bytes, int offset, int length) {
    try (JsonParser parser = factory.createParser(bytes, offset, length)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return row.fail("it is not a JSON object");
      }
      return readObject(parser, "")
          && (parser.nextToken() == null || row.fail("it goes on after its JSON object"));
    } catch (JsonProcessingException e) {
      return row.fail("it is not JSON: " + e.getOriginalMessage());
    } catch (IOException | NumberFormatException e) {
      return row.fail("it is not JSON: " + e.getMessage());
    }
  }

  private boolean readObject(JsonParser parser, String prefix) throws IOException {
    Set<String> seen = new HashSet<>();
    for (String member = parser.nextFieldName(); member != null; member = parser.nextFieldName()) {
      String name = prefix.isEmpty() ? member : prefix + member;
      int cell = row.cellOf(name);
      JsonToken token = parser.nextToken();
      boolean repeated = !seen.add(member);
      if (cell == Row.IGNORED) {
        parser.skipChildren();
      } else if (repeated) {
        if (cell < 0 || !isRepeatedAlike(parser, token, cell)) {
          return row.fail("its member '" + name + "' has two values");
        }
      } else if (cell >= 0) {
        readValue(parser, token, cell);
      } else if (token == JsonToken.START_OBJECT) {
        if (!readObject(parser, name + ".")) {
          return false;
        }
      } else if (token != JsonToken.VALUE_NULL) {
        return row.failUnknown(name);
      }
    }
    return true;
  }

  /**
   * Jackson writes a field twice if it also names the type. Every reader gets the same row then.
   */
  private boolean isRepeatedAlike(JsonParser parser, JsonToken token, int cell) throws IOException {
    Object first = row.actual(cell);
    readValue(parser, token, cell);
    return Objects.equals(first, row.actual(cell));
  }

  private void readValue(JsonParser parser, JsonToken token, int cell) throws IOException {
    if (token.isNumeric() && (row.expectsFloating(cell) || parser.isNaN())) {
      row.setFloating(cell, parser.getDoubleValue());
    } else if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      row.setExact(cell, parser.getLongValue(), 0);
    } else if (token.isNumeric()) {
      row.set(cell, parser.getDecimalValue());
    } else if (token.isBoolean()) {
      row.set(cell, token == JsonToken.VALUE_TRUE);
    } else if (token.isStructStart()) {
      parser.skipChildren();
      row.set(cell, "(an array or object)");
    } else {
      row.set(cell, token == JsonToken.VALUE_NULL ? null : parser.getText());
    }
  }
}
