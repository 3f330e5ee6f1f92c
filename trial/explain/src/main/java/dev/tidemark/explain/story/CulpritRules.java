package dev.tidemark.explain.story;

import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.JobMap.Node;
import dev.tidemark.verdict.Symptom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * From a smallest failing case to the operator at fault. The finding needs each of the case's
 * events and faults, so whatever an operator does with them bears on it.
 */
final class CulpritRules {
  /** The SQL operators that choose which rows go on. */
  private static final Pattern CHOOSES =
      Pattern.compile("where=|^\\w*(Join|Rank|Deduplicate|Match|Limit)\\(");

  private static final Pattern ROW = Pattern.compile("(?s)\\{.*}");
  private static final Pattern RANKS = Pattern.compile("^\\w*Rank\\(");

  private final Observations observed;
  private final Finding finding;
  private final Flows flows;
  private final List<Node> sinks;

  /** From the sources to those sinks, without the sinks. */
  private final List<Node> way;

  private CulpritRules(Observations observed) {
    this.observed = observed;
    finding = observed.finding();
    flows = new Flows(observed.history());
    sinks = flows.sinksOf(finding.output());
    way = flows.upTo(sinks).stream().filter(node -> !sinks.contains(node)).toList();
  }

  static Culprit of(Observations observed) {
    CulpritRules rules = new CulpritRules(observed);
    return switch (observed.finding().kind()) {
      case BAD_WATERMARK -> rules.ofWatermark();
      case CRASH_LOOP, DEADLOCK -> rules.ofException();
      case NOT_RESTARTED -> Culprit.UNKNOWN;
      case MALFORMED_OUTPUT -> new Culprit(rules.sinks, "writes the row");
      case OUT_OF_ORDER -> rules.ofDealing();
      default ->
          observed.history().operators().isEmpty()
              ? Culprit.UNKNOWN
              : observed.faultless() ? rules.ofLogic() : rules.ofFaults();
    };
  }

  private Culprit among(List<Node> nodes, Predicate<Node> fits, String why) {
    return new Culprit(nodes.stream().filter(fits).toList(), why);
  }

  private Culprit ofWatermark() {
    List<String> inputs =
        observed.contract().inputs().keySet().stream()
            .filter(name -> finding.message().contains("'" + name + "'"))
            .toList();
    List<String> tasks =
        flows.nodes().stream()
            .filter(
                node ->
                    finding.message().contains(node.task() + "[")
                        || (node.from().isEmpty()
                            && inputs.stream().anyMatch(input -> Flows.isNamedAfter(node, input))))
            .map(Node::task)
            .toList();
    List<Node> task = flows.nodes().stream().filter(node -> tasks.contains(node.task())).toList();
    String why = "makes the watermark";
    return among(task, node -> node.name().contains("Watermark"), why)
        .or(() -> among(task, node -> node.from().isEmpty(), why));
  }

  private Culprit ofException() {
    List<Happening> thrown = observed.history().all(Happening.Kind.EXCEPTION);
    if (thrown.isEmpty()) {
      return Culprit.UNKNOWN;
    }
    String lane = thrown.get(thrown.size() - 1).lane();
    return among(flows.nodes(), node -> Flows.runsIn(node, lane), "runs in the task that throws");
  }

  private Culprit ofDealing() {
    return among(flows.upTo(sinks), Node::dealt, "is dealt its records whatever their key");
  }

  private Culprit ofFaults() {
    if (observed.experiments().withoutFaults().isEmpty()) {
      return Culprit.UNKNOWN;
    }
    return observed
        .experiments()
        .firstChange()
        .map(Experiments.Change::operator)
        .map(
            first ->
                among(
                    flows.nodes(),
                    node -> node.id() == first.id() && node.name().equals(first.name()),
                    "is the first whose output the faults change"))
        .orElse(new Culprit(sinks, "gets the same records with the faults as without them"));
  }

  private Culprit ofLogic() {
    if (observed.writersOfResults().size() > 1 && observed.experiments().needsSeveralSubtasks()) {
      return ofDealing();
    }
    if (observed.shows(Symptom.NEVER_ARRIVED)) {
      return ofLoss();
    }
    return ofStage()
        .or(
            () ->
                switch (finding.kind()) {
                  case WRONG_TOTAL, WRONG_JOIN, PHANTOM -> ofValues().or(this::ofTheOnlyOne);
                  case LOST ->
                      ofValues().or(() -> withWhatComputesFor(ofLoss())).or(this::ofTheOnlyOne);
                  case DUPLICATE -> ofSurplus().or(this::ofTheOnlyOne);
                  default -> Culprit.UNKNOWN;
                });
  }

  /** The oracle has held each of the contract's stages to its own rule. */
  private Culprit ofStage() {
    Graph graph = observed.contract().graph();
    int stage =
        graph == null
            ? -1
            : graph.tapped().stream().map(Stage::name).toList().indexOf(finding.stage());
    List<Node> suspects = new ArrayList<>();
    flows.nodes().stream()
        .filter(node -> Objects.equals(node.stage(), stage))
        .forEach(node -> addWithItsFeeders(node, suspects));
    Culprit byValues = suspects.size() > 1 ? ofValues() : Culprit.UNKNOWN;
    return !byValues.operators().isEmpty() && suspects.containsAll(byValues.operators())
        ? byValues
        : among(flows.nodes(), suspects::contains, "is the first that breaks its stage's rule");
  }

  /** The oracle does not see what an operator between two stages has done to a record. */
  private void addWithItsFeeders(Node node, List<Node> suspects) {
    if (node.stage() != null || changesRecords(node)) {
      suspects.add(node);
    }
    flows.inputsOf(node).stream()
        .filter(input -> input.stage() == null)
        .forEach(input -> addWithItsFeeders(input, suspects));
  }

  private Culprit ofValues() {
    Set<String> wrong = values(Finding::actual);
    Set<String> right = values(Finding::expected);
    if (right.isEmpty()) {
      return Culprit.UNKNOWN;
    }
    wrong.removeAll(right);
    right.removeAll(values(Finding::actual));
    for (Node node : way) {
      Set<String> made = flows.madeBy(node);
      made.retainAll(wrong);
      if (!made.isEmpty()) {
        return around(node, "leads to the wrong value " + made.iterator().next());
      }
    }
    return among(
        way,
        node ->
            !right.isEmpty()
                && Flows.valuesIn(flows.taken(node)).containsAll(values(Finding::expected))
                && Collections.disjoint(right, Flows.valuesIn(flows.emitted(node))),
        "gets the right value and does not pass it on");
  }

  /**
   * The value's maker may be right, and have been given a wrong value or a wrong record. If the
   * case needs several of its records, the mistake may lie in how a later operator combines them.
   */
  private Culprit around(Node maker, String why) {
    List<Node> before = flows.upTo(flows.inputsOf(maker));
    List<Node> combining =
        way.stream()
            .filter(node -> combines(node) && flows.upTo(flows.inputsOf(node)).contains(maker))
            .toList();
    if (!combining.isEmpty()
        && flows.upTo(List.of(maker)).stream().noneMatch(this::choosesAmongSeveral)) {
      return new Culprit(combining, why);
    }
    return among(
        way,
        node ->
            node.equals(maker)
                || combining.contains(node)
                || (before.contains(node)
                    && (computes(node)
                        || choosesAmongSeveral(node)
                        || (combines(maker) && has(node, CHOOSES)))),
        why);
  }

  private boolean combines(Node node) {
    return node.from().size() == 1
        && !flows.emitted(node).isEmpty()
        && flows.taken(node).size() > 1
        && (flows.emitted(node).size() < flows.taken(node).size() || has(node, RANKS));
  }

  /** A join has no choice if it has one partner, and gives each other record a row. */
  private boolean choosesAmongSeveral(Node node) {
    return node.from().size() > 1
        ? flows.emitted(node).size() != flows.taken(node).size() - 1
        : combines(node) || has(node, CHOOSES);
  }

  /**
   * Those of a row, and none of the words around it, such as "no more rows". A wrong row may show
   * as two findings: the right one is lost, and this one is a phantom.
   */
  private Set<String> values(Function<Finding, @Nullable String> side) {
    return Flows.valuesIn(
        Stream.concat(Stream.of(finding), observed.history().verdict().findings().stream())
            .filter(each -> Objects.equals(each.output(), finding.output()))
            .map(side)
            .filter(Objects::nonNull)
            .flatMap(text -> ROW.matcher(text).results().map(MatchResult::group))
            .limit(1)
            .toList());
  }

  /** Whether it makes a number, or the job's own code loses one. A SQL source only decodes. */
  private boolean computes(Node node) {
    Set<String> changed = Flows.valuesIn(node.clause() == null ? flows.taken(node) : List.of());
    changed.removeAll(Flows.valuesIn(flows.emitted(node)));
    changed.addAll(flows.madeBy(node));
    return !(node.from().isEmpty() && node.clause() != null)
        && changed.stream().anyMatch(Flows::isNumber);
  }

  private boolean drops(Node node) {
    return has(node, CHOOSES)
        && node.from().size() == 1
        && flows.emitted(node).size() < flows.taken(node).size();
  }

  private Culprit ofLoss() {
    return among(
            way,
            node ->
                flows.emitted(node).isEmpty()
                    && !flows.taken(node).isEmpty()
                    && flows.upTo(flows.inputsOf(node)).stream()
                        .noneMatch(
                            other ->
                                flows.emitted(other).isEmpty() && !flows.taken(other).isEmpty()),
            "takes records and emits none")
        .or(() -> among(way, this::drops, "drops a record"));
  }

  /** An operator may rightly drop a record for a value that an earlier one got wrong. */
  private Culprit withWhatComputesFor(Culprit dropping) {
    return among(
        flows.upTo(dropping.operators()),
        node -> dropping.operators().contains(node) || computes(node),
        "leads to the record being dropped");
  }

  private Culprit ofSurplus() {
    return among(
        way,
        node ->
            Set.copyOf(flows.taken(node)).size() == flows.taken(node).size()
                && !node.from().isEmpty()
                && flows.emitted(node).size() > flows.taken(node).size()
                && Set.copyOf(flows.emitted(node)).size() < flows.emitted(node).size(),
        "emits a record twice");
  }

  /** If the sinks write what they get, and all other operators hand it on, one is left. */
  private Culprit ofTheOnlyOne() {
    List<Node> changing = way.stream().filter(this::changesRecords).toList();
    long written =
        observed.history().rows().stream()
            .filter(row -> row.output().equals(finding.output()))
            .count();
    boolean sinksAreFaithful =
        sinks.size() == 1
            && flows.taken(sinks.get(0)).size() == written
            && Collections.disjoint(
                Flows.valuesIn(flows.taken(sinks.get(0))), rightValuesThatAreMissing());
    return changing.size() == 1 && sinksAreFaithful && !changing.get(0).from().isEmpty()
        ? new Culprit(changing, "is the only one that changes or drops a record")
        : Culprit.UNKNOWN;
  }

  private Set<String> rightValuesThatAreMissing() {
    Set<String> right =
        values(Finding::actual).isEmpty() ? new TreeSet<>() : values(Finding::expected);
    right.removeAll(values(Finding::actual));
    return right;
  }

  private boolean changesRecords(Node node) {
    return node.from().isEmpty() ? computes(node) : !flows.emitted(node).equals(flows.taken(node));
  }

  private static boolean has(Node node, Pattern clause) {
    return node.clause() != null && clause.matcher(node.clause()).find();
  }
}
