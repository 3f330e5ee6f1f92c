package dev.tidemark.workload.seeded;

import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Edge;
import dev.tidemark.spec.contract.Life;
import dev.tidemark.spec.expression.Boundary;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.stages.UncomparedFormulas;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Scope.Gap;
import dev.tidemark.verdict.Subject;
import dev.tidemark.verdict.Target;
import dev.tidemark.workload.aim.Aim;
import dev.tidemark.workload.aim.Aimer.Result;
import dev.tidemark.workload.aim.ModelBoundary;
import dev.tidemark.workload.aim.ModelBoundary.State;
import dev.tidemark.workload.aim.SharedWatch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How far one trial has put the contract's formulas to the test. */
public final class FormulaScope {
  /** As a line of {@code assume} can name it. */
  private static final int LONGEST_NAME = 120;

  private final Model model;
  private final BoundaryWatch watch;
  private final Map<Aim, Result> aimed;
  private final List<ModelBoundary> inModels;
  private final List<SharedWatch> shared;
  private final List<Target> histories;

  public FormulaScope(Model model, BoundaryWatch watch, SeededWorkload workload) {
    this.model = model;
    this.watch = watch;
    aimed = workload.aimed.results();
    inModels = workload.aimed.inModels();
    shared = workload.aimed.watches();
    histories = workload.histories(model::generates);
  }

  /** The boundaries that the spec does not assume away. */
  static List<Aim> aimsOf(Model model) {
    return model.aims().all().stream()
        .filter(aim -> !model.spec().assume().has(Assumption.UNREACHED_BOUNDARIES, textOf(aim)))
        .toList();
  }

  /** What a run must meet in some trial. */
  public List<Target> targets() {
    return Stream.of(
            model.formulas().uncompared().stream().map(FormulaScope::targetOf),
            aimsOf(model).stream()
                .filter(this::isOwed)
                .map(aim -> targetOf(model, aim, isMet(aim) || isExcused(aim))),
            inModels().filter(each -> each.state() != State.UNCERTAIN).map(each -> targetOf(each)),
            model.texts().unmatched().stream()
                .filter(line -> isAimed() && !model.spec().workload().cutDown())
                .filter(line -> !model.spec().assume().has(Assumption.UNREACHED_BOUNDARIES, line))
                .map(FormulaScope::unmatchedAt),
            histories.stream())
        .flatMap(some -> some)
        .toList();
  }

  /** What was not put to the test, and need not be. */
  public List<Gap> gaps() {
    if (model.spec().workload().cutDown()) {
      return List.of();
    }
    return Stream.concat(
            aimsOf(model).stream()
                .filter(aim -> !isMet(aim) && (!isOwed(aim) || isExcused(aim)))
                .map(
                    aim ->
                        GapKind.UNAIMED_BOUNDARY.of(
                            nameOf(aim), missed(aim.boundary().kind()) + whyNot(aim))),
            Stream.of(
                    model.aims().unseen().stream(),
                    model.texts().unmet().stream(),
                    inModels()
                        .filter(each -> each.state() == State.UNCERTAIN)
                        .map(ModelBoundary::name))
                .flatMap(some -> some)
                .map(
                    name ->
                        GapKind.UNAIMED_BOUNDARY.of(
                            name,
                            "no event is aimed at its boundary (give the fields values that meet it)")))
        .toList();
  }

  private Stream<ModelBoundary> inModels() {
    return Stream.concat(
            inModels.stream(), shared.stream().flatMap(each -> each.boundaries().stream()))
        .filter(each -> !model.spec().assume().has(Assumption.UNREACHED_BOUNDARIES, each.line()));
  }

  private boolean isMet(Aim aim) {
    return aim.isSketched() ? aimed.get(aim) == Result.FOUND : watch.hasMet(aim.boundary());
  }

  /**
   * A query is only sketched, so where that gives no record, the query itself may well have one.
   */
  private boolean isExcused(Aim aim) {
    Result result = aimed.get(aim);
    return result == Result.BEHIND_A_FILTER || (result == Result.NO_RECORD && aim.isSketched());
  }

  private boolean isOwed(Aim aim) {
    return aim.reach() == Aim.Reach.EXPECTED && isAimed() && model.canAim(aim);
  }

  private boolean isAimed() {
    return model.spec().workload().mayHave(Edge.BOUNDARY_VALUES);
  }

  private String whyNot(Aim aim) {
    if (!model.canAim(aim)) {
      return ", and no event is aimed where an input is recorded or chained";
    }
    if (aim.reach() == Aim.Reach.NONE) {
      return ", since the fields' ranges rule that out (if production has such values, widen them)";
    }
    if (!isAimed()) {
      return ", and the edge " + Edge.BOUNDARY_VALUES + " is off";
    }
    return aimed.get(aim) == Result.BEHIND_A_FILTER
        ? ", since an earlier filter drops such records"
        : "";
  }

  private Target targetOf(ModelBoundary limit) {
    if (limit.state() == State.MET || limit.state() == State.OWED) {
      return targetOf(
          model, limit.name(), limit.kind(), "keys", limit.line(), limit.state() == State.MET);
    }
    return GapKind.BOUNDARY.target(
        limit.name(),
        "it has a total over several keys, and in the order that the job got, its sides were never equal (run more trials, give the input one partition, or reach the limit with other ranges or workload.events; if production never does, say assume: {%s: [\"%s\"]})"
            .formatted(Assumption.UNREACHED_BOUNDARIES, limit.line()),
        limit.state() == State.SHARED_MET);
  }

  /** A job with any other pattern that matches nothing would give the same rows. */
  private static Target unmatchedAt(String line) {
    return GapKind.BOUNDARY.target(
        "the model's regular expression at " + line,
        "no event's text matched it (list real values for the field; if none matches in production, say assume: {%s: [\"%s\"]})"
            .formatted(Assumption.UNREACHED_BOUNDARIES, line),
        false);
  }

  private static Target targetOf(Model model, Aim aim, boolean met) {
    return targetOf(model, nameOf(aim), aim.boundary().kind(), "windows", textOf(aim), met);
  }

  private static Target targetOf(
      Model model, String name, Boundary.Kind kind, String groups, String assumed, boolean met) {
    // No event is aimed by a field that a sample decides, whatever its range.
    String fields =
        model.inputs().stream().anyMatch(input -> input.sample() != null)
            ? "list its fields under the sample's 'drawn'"
            : "give the fields ranges that reach it";
    return GapKind.BOUNDARY.target(
        name,
        missed(kind)
            + (" (%s, give its %s more or fewer events with workload.events, or have your generator"
                    + " make it; if production never does, say assume: {%s: [\"%s\"]})")
                .formatted(fields, groups, Assumption.UNREACHED_BOUNDARIES, assumed),
        met);
  }

  private static String missed(Boundary.Kind kind) {
    return switch (kind) {
      case EQUALITY -> "its sides were never equal";
      case TIE -> "it never had a tie";
      case WHOLE -> "it always had something to take off";
    };
  }

  private static String nameOf(Aim aim) {
    return textOf(aim) + " in " + aim.place();
  }

  private static String textOf(Aim aim) {
    return shortened(aim.boundary().toString());
  }

  public static String shortened(String text) {
    return text.length() <= LONGEST_NAME ? text : text.substring(0, LONGEST_NAME) + "...";
  }

  /** The subjects of the targets that the spec or its generated inputs must meet by themselves. */
  public static Set<Subject> besideLogs(Model model) {
    return Stream.of(
            model.formulas().uncompared().stream().map(FormulaScope::targetOf),
            aimsOf(model).stream().filter(model::canAim).map(aim -> targetOf(model, aim, false)),
            model.inputs().stream().map(input -> deletesIn(input, false)),
            model.inputs().stream().flatMap(input -> stepsIn(input, any -> false).stream()))
        .flatMap(some -> some.map(Target::subject))
        .collect(Collectors.toSet());
  }

  public static Set<Subject> behindLogs(Model model) {
    return aimsOf(model).stream()
        .filter(aim -> aim.reach() == Aim.Reach.EXPECTED && !model.canAim(aim))
        .map(aim -> targetOf(model, aim, false).subject())
        .collect(Collectors.toSet());
  }

  static Target deletesIn(InputModel input, boolean met) {
    return GapKind.LAST_DELETE.target(
        "deletes in " + input.name(),
        "no key ended with one (raise workload.events or that input's share, or lower workload.keys)",
        met);
  }

  static List<Target> stepsIn(InputModel input, IntPredicate met) {
    Life life = input.input().life();
    List<Life.Step> steps = life == null ? List.of() : life.steps();
    return IntStream.range(1, steps.size())
        .mapToObj(
            step ->
                GapKind.STEP_OF_A_LIFE.target(
                    "the step %s in %s".formatted(steps.get(step).spelled(), input.name()),
                    "no life came so far (raise workload.events, or let 'lasts' fit into workload.span and hold more events)",
                    met.test(step)))
        .toList();
  }

  private static Target targetOf(UncomparedFormulas.Formula formula) {
    String field = formula.field();
    return field == null
        ? GapKind.UNCOMPARED_FORMULA.target(
            "the filter of " + formula.stage(),
            "no checked output or stage gets its records (give it one, or say filter: unknown)",
            false)
        : GapKind.UNCOMPARED_FORMULA.target(
            "the formula of %s in %s".formatted(field, formula.stage()),
            "no checked field depends on it (name it in an output's fields, or delete it)",
            false);
  }
}
