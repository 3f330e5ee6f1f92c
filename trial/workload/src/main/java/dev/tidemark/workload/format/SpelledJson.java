package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON as maps and lists whose numbers keep their spelling, since a job may read one as a text. */
public final class SpelledJson {
  private static final ObjectMapper PLAIN = new ObjectMapper();

  record Numeral(String text) {
    @Override
    @JsonValue
    @JsonRawValue
    public String toString() {
      return text;
    }
  }

  private SpelledJson() {}

  /** A member of an object, without its white space. */
  public static String member(byte[] object, String name) throws IOException {
    return PLAIN.writeValueAsString(
        read(object) instanceof Map<?, ?> members ? members.get(name) : null);
  }

  /** Whether {@link #member} gives these very bytes back, if they are an object's member. */
  public static boolean isKeptAsAMember(byte[] value) throws IOException {
    return read(value) instanceof Map<?, ?> object
        && Arrays.equals(PLAIN.writeValueAsString(object).getBytes(UTF_8), value);
  }

  static @Nullable Object read(byte[] bytes) throws IOException {
    try (JsonParser in = Json.MAPPER.createParser(bytes)) {
      if (in.nextToken() == null) {
        throw new JsonParseException(in, "it is empty");
      }
      Object value = valueAt(in);
      if (in.nextToken() != null) {
        throw new JsonParseException(in, "more follows its first value");
      }
      return value;
    }
  }

  private static @Nullable Object valueAt(JsonParser in) throws IOException {
    return switch (in.currentToken()) {
      case START_OBJECT -> {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
          in.nextToken();
          members.put(name, valueAt(in));
        }
        yield members;
      }
      case START_ARRAY -> {
        List<@Nullable Object> items = new ArrayList<>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          items.add(valueAt(in));
        }
        yield items;
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Numeral(in.getText());
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      case VALUE_NULL -> null;
      default -> in.getText();
    };
  }
}
