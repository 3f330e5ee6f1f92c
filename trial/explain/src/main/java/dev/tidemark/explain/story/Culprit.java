package dev.tidemark.explain.story;

import dev.tidemark.verdict.JobMap.Node;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator at which a failure began. If the evidence fits several, it has them all, and if it
 * points nowhere, none.
 *
 * @param why what the operator was seen to do, as the rest of a sentence
 */
public record Culprit(List<Node> operators, String why) {
  static final Culprit UNKNOWN = new Culprit(List.of(), "");

  /** The planner splits an aggregate into a local and a global half, which are one clause. */
  public Culprit {
    List<Integer> halves =
        operators.stream()
            .filter(node -> node.clause() != null && node.name().startsWith("Global"))
            .flatMap(node -> node.from().stream())
            .toList();
    operators = operators.stream().filter(node -> !halves.contains(node.id())).toList();
  }

  /** Null unless there is just one. */
  public @Nullable String name() {
    return operators.size() == 1 ? operators.get(0).name() : null;
  }

  Culprit or(Supplier<Culprit> other) {
    return operators.isEmpty() ? other.get() : this;
  }

  /**
   * @param classes the code of each operator that has any, by its id
   */
  List<String> lines(Map<Integer, String> classes) {
    if (operators.isEmpty()) {
      return List.of();
    }
    String names =
        operators.stream().map(node -> '"' + node.name() + '"').collect(Collectors.joining(" or "));
    return Stream.concat(
            Stream.of("It begins in the operator " + names + ", which " + why + "."),
            operators.stream()
                .flatMap(node -> Stream.of(node.clause(), classes.get(node.id())))
                .filter(Objects::nonNull)
                .map(code -> "  " + code))
        .toList();
  }
}
