package dev.tidemark.explain.place;

import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.explain.evidence.OperatorLog;
import dev.tidemark.explain.trace.Trace;
import dev.tidemark.verdict.JobMap.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Which operator a line of code, or a change, belongs to. */
record Owners(KeyHistory history) {
  /** Those that ran it. A line of the main method has none, and a shared helper's has several. */
  List<Node> of(Trace.Line line) {
    return history.wiring().stream()
        .filter(node -> line.entries().stream().anyMatch(entry -> ofEntry(entry).contains(node)))
        .toList();
  }

  private List<Node> ofEntry(String entry) {
    String type = entry.substring(0, entry.indexOf('#'));
    String method = entry.substring(type.length() + 1);
    if (method.equals("main") || method.equals("<clinit>")) {
      return List.of();
    }
    List<Node> ofType = history.wiring().stream().filter(node -> has(node, type)).toList();
    // Each lambda names the class around it, so only its own name tells it from the others.
    List<Node> ofMethod = ofType.stream().filter(node -> has(node, method)).toList();
    return ofMethod.isEmpty() ? ofType : ofMethod;
  }

  private static boolean has(Node node, String name) {
    return Objects.requireNonNullElse(node.functions(), List.of()).contains(name);
  }

  /** The operators whose records another run has from none of its own, upstream first. */
  List<Node> differingFrom(KeyHistory other) {
    return history.wiring().stream()
        .filter(
            node -> !emittedBy(node, history).equals(emittedBy(counterpart(node, other), other)))
        .toList();
  }

  /** Other SQL may have more or fewer operators, and the planner numbers them in turn. */
  private Node counterpart(Node node, KeyHistory other) {
    int place = ofItsKind(node, history).indexOf(node);
    List<Node> others = ofItsKind(node, other);
    return place < others.size() ? others.get(place) : node;
  }

  private static List<Node> ofItsKind(Node node, KeyHistory run) {
    return run.wiring().stream().filter(each -> kindOf(each).equals(kindOf(node))).toList();
  }

  private static String kindOf(Node node) {
    return node.name().replaceAll("\\[\\d+]", "");
  }

  private static List<String> emittedBy(Node node, KeyHistory run) {
    return run.operators().stream()
        .filter(log -> log.id() == node.id() && log.name().equals(node.name()))
        .map(OperatorLog::emitted)
        .findFirst()
        .orElse(List.of());
  }

  /** By an operator's id: the classes through which it ran the team's code, and their files. */
  Map<Integer, String> classes(Trace trace) {
    Map<Integer, String> byId = new HashMap<>();
    for (Node node : history.wiring()) {
      String names =
          trace.lines().stream()
              .filter(line -> line.entries().contains(line.type() + "#" + line.method()))
              .filter(
                  line -> !line.method().startsWith("<") && !line.method().matches("get[A-Z].*"))
              .filter(line -> ofEntry(line.type() + "#" + line.method()).contains(node))
              .collect(
                  Collectors.groupingBy(
                      Trace.Line::file,
                      TreeMap::new,
                      Collectors.mapping(
                          Owners::simpleName, Collectors.toCollection(TreeSet::new))))
              .entrySet()
              .stream()
              .map(file -> String.join(" and ", file.getValue()) + " in " + file.getKey())
              .collect(Collectors.joining(", and "));
      if (!names.isEmpty()) {
        byId.put(node.id(), names);
      }
    }
    return byId;
  }

  /** By an operator's id: what its code wrote to its state, in order. */
  Map<Integer, List<String>> state(Trace trace) {
    Map<Integer, List<String>> byId = new HashMap<>();
    for (Trace.Write write : trace.writes()) {
      List<Node> writers = write.entry().isEmpty() ? List.of() : ofEntry(write.entry());
      if (writers.size() == 1) {
        byId.computeIfAbsent(writers.get(0).id(), any -> new ArrayList<>()).add(write.words());
      }
    }
    return byId;
  }

  static String simpleName(Trace.Line line) {
    return line.type().substring(line.type().lastIndexOf('.') + 1).replace('$', '.');
  }
}
