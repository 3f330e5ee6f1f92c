package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.oracle.model.Inputs;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.stages.Graph;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.Lineage;
import dev.tidemark.workload.events.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Words a graph's findings, and gives each its stage. */
final class Reports {
  private final Contract contract;
  private final Workload workload;
  private final Inputs inputs;
  private final Findings findings;

  /** The inputs, the stages and the outputs. */
  private final List<String> order = new ArrayList<>();

  private final Map<FindingKind, Integer> firstPlaces = new EnumMap<>(FindingKind.class);

  /** The stages at which the oracle has guessed. */
  private final Set<String> guessedAt = new HashSet<>();

  private boolean gaveUp;
  private @Nullable String uncertainty;
  private @Nullable String doubt;

  Reports(Contract contract, Workload workload, Inputs inputs, Findings findings) {
    this.contract = contract;
    this.workload = workload;
    this.inputs = inputs;
    this.findings = findings;
    order.addAll(contract.inputs().keySet());
    order.addAll(Objects.requireNonNull(contract.graph()).stages().keySet());
    order.addAll(contract.outputs().keySet());
  }

  void add(FindingKind kind, String stage, Supplier<Evidence> evidence) {
    if (stands()) {
      keep(kind, stage, evidence);
    }
  }

  /** For a finding that rests on these stages alone, so that a guess at another leaves it true. */
  void addRestingOn(
      List<String> stages, FindingKind kind, String stage, Supplier<Evidence> evidence) {
    if ((!gaveUp && Collections.disjoint(stages, guessedAt)) || stands()) {
      keep(kind, stage, evidence);
    }
  }

  /** A wrong value shows only in a row, which may come after a later stage has tripped over it. */
  private void keep(FindingKind kind, String stage, Supplier<Evidence> evidence) {
    int place = order.indexOf(stage);
    if (place < firstPlaces.getOrDefault(kind, Integer.MAX_VALUE)) {
      firstPlaces.put(kind, place);
      findings.addInstead(kind, () -> evidence.get().stage(stage));
    } else {
      findings.add(kind, () -> evidence.get().stage(stage));
    }
  }

  /** Whether a stage's records go straight to outputs, all of which keep only a key's last row. */
  boolean feedsOnlyUpserts(String stage) {
    Graph graph = Objects.requireNonNull(contract.graph());
    Stage own = graph.stages().get(stage);
    return graph.stages().values().stream()
            .filter(later -> !later.equals(own) && graph.upstreamOf(later.name()).contains(own))
            .allMatch(later -> later.kind() == Stage.Kind.PLAIN)
        && graph.outputs().entrySet().stream()
            .filter(output -> graph.upstreamOf(output.getValue()).contains(own))
            .map(output -> Objects.requireNonNull(contract.outputs().get(output.getKey())))
            .allMatch(output -> output.guarantee() == Contract.Guarantee.UPSERT);
  }

  boolean hasFound(FindingKind kind) {
    return firstPlaces.containsKey(kind);
  }

  /** The job is wrong, but its own records may show that an earlier stage is. */
  void askForACloserLook() {
    findings.overtaken();
  }

  /** Puts the finding of the first stage first. */
  void sort() {
    findings.sort(
        Comparator.comparingInt(
            finding -> finding.stage() == null ? -1 : order.indexOf(finding.stage())));
  }

  private boolean stands() {
    doubt = doubt == null ? uncertainty : doubt;
    return uncertainty == null;
  }

  /** From here on the oracle goes by a guess, so a disagreement may be its own. */
  void guessed(String stage, String why) {
    guessedAt.add(stage);
    uncertainty = uncertainty == null ? why : uncertainty;
  }

  /** The rest cannot be judged at all. */
  void gaveUp(String why) {
    gaveUp = true;
    uncertainty = uncertainty == null ? why : uncertainty;
    undecided(why);
  }

  /** The job has held a record for longer than it was kept here. A second execution keeps all. */
  void forgotTooSoon() {
    gaveUp("the job held a record for longer than the oracle kept it");
    findings.overtaken();
  }

  /** As {@link Workload#horizon}. */
  long horizon() {
    return workload.horizon();
  }

  boolean followsFarAheadEvent(long time) {
    return workload.followsFarAheadEvent(time);
  }

  boolean goesByAGuess() {
    return uncertainty != null;
  }

  void undecided(String why) {
    doubt = doubt == null ? why : doubt;
  }

  @Nullable String doubt() {
    return doubt;
  }

  /** A sentence whose subject is the record. */
  Evidence about(TrueRecord record, String predicate) {
    TrueRecord.Total total = record.total();
    if (total != null) {
      return total
          .window()
          .about(total, "A total of " + events(record.lineage()) + " " + predicate);
    }
    long id = inputs.eventOf(record.lineage());
    if (id == Inputs.NO_EVENT) {
      return new Evidence("A record of " + events(record.lineage()) + " " + predicate);
    }
    Event event = workload.newEvent();
    workload.load(id, event);
    String name = Words.event(contract, id);
    return new Evidence("Event " + name + " (" + Words.time(event.time) + ") " + predicate)
        .event(name)
        .key(workload.keyText(event.key));
  }

  Evidence aboutStranger(long lineage, String stage) {
    return new Evidence(Words.stranger(contract, inputs.idOf(lineage), stage));
  }

  static String events(long lineage) {
    int count = Lineage.count(lineage);
    return count == 0 ? "unknown events" : count + (count == 1 ? " event" : " events");
  }

  /** Whether a lineage is that of one record, which the log does not hold as an event. */
  boolean isStranger(long lineage) {
    return Lineage.count(lineage) == 1 && inputs.eventOf(lineage) == Inputs.NO_EVENT;
  }
}
