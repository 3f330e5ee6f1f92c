package dev.tidemark.workload.aim;

import dev.tidemark.api.contract.Values;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.fields.Cell;
import dev.tidemark.spec.formulas.Formulas;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.workload.timeline.Lane;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of a contract's formulas on a small input, as if all came in order. */
public final class Evaluation {
  /** Takes one row, which has a value for each cell. */
  public interface RowListener {
    void accept(String output, List<Cell> cells, long[] values);
  }

  /** A record of a stream. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Stamped(long time, long[] values) {}

  /**
   * @param source the place of its stream among those that the stage reads
   */
  public record Arrival(int source, String key, Stamped record) {}

  /** Runs a stage's model on its records, in their order, and returns what it emits. */
  public interface Models {
    List<Stamped> run(StageCode stage, List<Arrival> arrivals);
  }

  /** A record that a model has emitted. */
  private static final class Emitted extends Node {
    Emitted(Stamped record) {
      time = record.time;
      values = record.values;
      passes = true;
    }

    @Override
    void compute() {}

    @Override
    List<Node> sources() {
      return List.of();
    }

    @Override
    @Nullable Leaf carrier() {
      return null;
    }
  }

  /** The records of each step, as one run has made them. */
  public static final class Records {
    private final List<Step> steps;
    private final Slice slice;

    private Records(List<Step> steps, Slice slice) {
      this.steps = steps;
      this.slice = slice;
    }
  }

  private final Contract contract;
  private final Formulas formulas;

  public Evaluation(Contract contract, Formulas formulas) {
    this.contract = contract;
    this.formulas = formulas;
  }

  /**
   * True only if a run would give the rows of another contract's run. It costs only the steps in
   * which the two differ, as those are tried on the other's records.
   */
  public boolean changesNoneOf(Records others) {
    List<Step> own = new Steps(contract, formulas, Map.of()).all;
    return own.size() == others.steps.size()
        && IntStream.range(0, own.size())
            .allMatch(
                at ->
                    own.get(at).isLike(others.steps.get(at))
                        || makesTheSame(
                            own.get(at), others.steps.get(at), others.slice.recordsOf(at)));
  }

  private static boolean makesTheSame(Step step, Step other, List<Node> records) {
    if (!(step instanceof Step.Compute own
        && other instanceof Step.Compute theirs
        && own.from() == theirs.from())) {
      return false;
    }
    Computed.Runner runner = new Computed.Runner(own);
    return records.stream().allMatch(record -> ((Computed) record).isTheSameBy(runner));
  }

  /**
   * Returns null if a right job need not give just these rows: a formula has overflowed, or the
   * order of floating-point operations would decide a comparison.
   */
  public @Nullable Records run(Events events, Models models, RowListener rows) {
    Aims aims =
        new Aims(
            contract,
            formulas,
            Map.of(),
            events.inputs().stream().map(Events.Input::fields).toList());
    List<Integer> all = IntStream.range(0, aims.steps.size()).boxed().toList();
    Stretch trial = Stretch.of(events);
    long margin =
        trial.lastTime()
            - trial.firstTime()
            + 2 * Aimer.lengthOf(Aimer.longestBefore(aims, IntStream.range(0, all.size())));
    Slice slice =
        new Slice(
            aims,
            all,
            new Drafts(events),
            trial.firstTime() - margin,
            trial.lastTime() + margin + 1,
            0,
            (model, soFar) ->
                models.run(model.stage(), arrivalsAt(model, aims, soFar, events)).stream()
                    .<Node>map(Emitted::new)
                    .toList());
    boolean certain = true;
    for (int number : all) {
      for (Node record : slice.recordsOf(number)) {
        long[] values = record.fresh().values;
        certain &= values != null && !(record instanceof Computed made && made.isBlurred());
        if (values != null
            && record.passes
            && aims.steps.get(number) instanceof Step.Sink sink
            && sink.output() != null) {
          rows.accept(sink.output(), sink.cells(), values);
        }
      }
    }
    return certain ? new Records(aims.steps, slice) : null;
  }

  private static List<Arrival> arrivalsAt(
      Step.Modelling model, Aims aims, Slice slice, Events events) {
    record Sent(int source, Node record) {}
    List<Integer> branches =
        model.stage().stage().from().size() == 1
            ? List.of(model.incoming())
            : aims.steps.get(model.incoming()).reads();
    return IntStream.range(0, branches.size())
        .boxed()
        .flatMap(
            source ->
                slice.recordsOf(branches.get(source)).stream().map(each -> new Sent(source, each)))
        .filter(sent -> sent.record.fresh().passes && sent.record.values != null)
        .sorted(Comparator.comparingLong(sent -> sentAt(sent.record)))
        .map(
            sent ->
                new Arrival(
                    sent.source,
                    keyOf(sent.record, model.stage(), events),
                    new Stamped(sent.record.time, Objects.requireNonNull(sent.record.values))))
        .toList();
  }

  /** In event time. An event leaves with the last of its batch. */
  private static long sentAt(Node record) {
    Leaf event = record.carrier();
    if (event == null) {
      return record.time;
    }
    Lane lane = event.lane();
    return lane.nominalTime(lane.appendedBy(lane.appendedAtMillis(event.offset)) - 1);
  }

  private static String keyOf(Node record, StageCode stage, Events events) {
    int[] places = stage.key();
    if (places == null) {
      Leaf event = record.carrier();
      return event == null ? "" : events.keyText(events.draft(event.id).key);
    }
    Values view = events.view(stage.incoming(), Objects.requireNonNull(record.values), null);
    return IntStream.of(places)
        .mapToObj(place -> String.valueOf(view.get(stage.incoming().slots().get(place).name())))
        .collect(Collectors.joining("|"));
  }
}
