package dev.tidemark.flink.jdbc.mysql;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.DeserializationFeature;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;

/**
 * A text that goes into a json column. Of two equal keys the last counts, and a fraction is a
 * double.
 */
final class JsonText {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** MySQL's parser may be off in the last place of a longer number. */
  private static final int MOST_DIGITS = 15;

  private JsonText() {}

  static String normal(String text, String column) throws SQLException {
    JsonNode document;
    try {
      document = JSON.readTree(text);
    } catch (IOException e) {
      throw Errors.noJson(column);
    }
    if (document.isMissingNode()) {
      throw Errors.noJson(column);
    }
    requireExact(document);
    return document.toString();
  }

  private static void requireExact(JsonNode node) {
    if (node.isBigInteger() || node.isDouble()) {
      BigDecimal number =
          Double.isFinite(node.doubleValue()) ? node.decimalValue().stripTrailingZeros() : null;
      Errors.require(
          node.isDouble()
              && number != null
              && number.precision() <= MOST_DIGITS
              && Math.abs(number.scale()) <= MOST_DIGITS,
          "the number %s in json, since it has more than %d digits".formatted(node, MOST_DIGITS));
    }
    node.forEach(JsonText::requireExact);
  }
}
