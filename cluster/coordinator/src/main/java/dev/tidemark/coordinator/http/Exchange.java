package dev.tidemark.coordinator.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * A request, read whole, from a caller who has the right to make it.
 *
 * @param parts the path's segments where the route has a star
 * @param address the address that the caller calls from
 */
public record Exchange(
    List<String> parts, Map<String, String> query, byte[] body, Caller caller, String address) {

  public <T> T json(Class<T> type) {
    try {
      T message = Json.MAPPER.readValue(body, type);
      if (message == null) {
        throw new BadInputException("The request's body is null");
      }
      return message;
    } catch (JacksonException e) {
      if (e instanceof InvalidFormatException word
          && type == Report.class
          && isKind(word.getTargetType())) {
        // Refused as malformed, a sound verdict would come back as an inconclusive one.
        throw new ApiException(
            ApiError.Code.UNAVAILABLE,
            "This coordinator knows no kind '"
                + word.getValue()
                + "'; the report waits for its upgrade");
      }
      throw new BadInputException(
          "The request's body is not a " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new BadInputException("The request's body is not JSON text", e);
    }
  }

  private static boolean isKind(Class<?> type) {
    return type == FindingKind.class || type == Happening.Kind.class;
  }

  public int number(String name, int otherwise, int least, int most) {
    String text = query.get(name);
    long value = text == null ? otherwise : whole("'" + name + "'", text);
    SubmissionRules.require(
        value >= least && value <= most, "'" + name + "' must be from " + least + " to " + most);
    return (int) value;
  }

  public static long whole(String what, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new BadInputException(what + " must be a signed 64-bit number, not '" + text + "'", e);
    }
  }
}
