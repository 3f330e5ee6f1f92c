package dev.tidemark.flink.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonGenerator;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.ArrayNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.ObjectNode;
import org.apache.flink.util.jackson.JacksonMapperFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainJsonMapperTest {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final long[] EDGES = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE};
  private static final double[] ODD = {Double.NaN, Double.NEGATIVE_INFINITY, -0.0, 1e21, 1e-5};

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("deprecation")
  void itWritesTheBytesThatJacksonDoes(boolean plainDecimals) throws Exception {
    ObjectMapper flinks =
        JacksonMapperFactory.createObjectMapper()
            .configure(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN, plainDecimals);
    ObjectMapper plain = new PlainJsonMapper(flinks);

    for (int row = 0; row < 20_000; row++) {
      ObjectNode tree = object(2);
      assertThat(plain.writeValueAsBytes(tree)).isEqualTo(flinks.writeValueAsBytes(tree));
    }
  }

  private ObjectNode object(int depth) {
    ObjectNode object = NODES.objectNode();
    for (int left = random.nextInt(5); left > 0; left--) {
      object.set(text(), value(depth));
    }
    return object;
  }

  private JsonNode value(int depth) {
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (random.nextInt(depth == 0 ? 12 : 14)) {
      case 0 -> NODES.numberNode(bits);
      case 1 -> NODES.numberNode(EDGES[random.nextInt(EDGES.length)]);
      case 2 -> NODES.numberNode((int) bits);
      case 3 -> NODES.numberNode((short) bits);
      case 4 -> NODES.numberNode(bits / 1_000.0);
      case 5 -> NODES.numberNode(ODD[random.nextInt(ODD.length)]);
      case 6 -> NODES.numberNode(bits / 7f);
      case 7 -> NODES.numberNode(BigDecimal.valueOf(bits, random.nextInt(-45, 45)));
      case 8 -> NODES.booleanNode(bits < 0);
      case 9 -> NODES.nullNode();
      case 10 -> bits % 4 == 0 ? NODES.binaryNode(new byte[] {1, 2}) : NODES.textNode(text());
      case 11 -> NODES.textNode(text().repeat(random.nextInt(100)));
      case 12 -> object(depth - 1);
      default -> array(depth - 1);
    };
  }

  private ArrayNode array(int depth) {
    ArrayNode array = NODES.arrayNode();
    for (int left = random.nextInt(4); left > 0; left--) {
      array.add(value(depth));
    }
    return array;
  }

  private String text() {
    StringBuilder text = new StringBuilder();
    for (int left = random.nextInt(6); left > 0; left--) {
      text.append(
          (char) (random.nextInt(20) == 0 ? random.nextInt(300) : random.nextInt(' ', '~')));
    }
    return text.toString();
  }
}
