package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.setup.Right;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One line of the API.
 *
 * @param pattern the path's segments; a star matches any one
 * @param anyOf the rights that admit; none means that no credential is needed
 * @param slow whether it blocks on a disk or on other nodes, and so runs on threads of its own
 * @param action gives a message, a {@link Raw}, a {@link Streamed}, or a future of one of those
 */
public record Route(
    String method,
    List<String> pattern,
    Set<Right> anyOf,
    boolean slow,
    Function<Exchange, Object> action) {

  /** A reply that is not JSON. */
  public record Raw(String contentType, byte[] bytes) {}

  /** A reply too large to hold. */
  public interface Streamed {
    void writeTo(OutputStream out) throws IOException;
  }

  /**
   * @param line such as {@code GET /v1/runs}
   */
  public static Route of(String line, Function<Exchange, Object> action, Right... anyOf) {
    int space = line.indexOf(' ');
    return new Route(
        line.substring(0, space),
        segments(line.substring(space + 1)),
        Set.of(anyOf),
        false,
        action);
  }

  public Route blocking() {
    return new Route(method, pattern, anyOf, true, action);
  }

  /** The same route, with a check that throws to keep the action from running. */
  Route after(Runnable check) {
    return new Route(
        method,
        pattern,
        anyOf,
        slow,
        call -> {
          check.run();
          return action.apply(call);
        });
  }

  static List<String> segments(String path) {
    return List.of(path.split("/", -1));
  }

  /** The starred segments, or null if this is not the route. */
  @Nullable List<String> match(String requestMethod, List<String> path) {
    if (!method.equals(requestMethod) || path.size() != pattern.size()) {
      return null;
    }
    List<String> parts = new ArrayList<>();
    for (int i = 0; i < path.size(); i++) {
      if (pattern.get(i).equals("*")) {
        parts.add(path.get(i));
      } else if (!pattern.get(i).equals(path.get(i))) {
        return null;
      }
    }
    return parts;
  }
}
