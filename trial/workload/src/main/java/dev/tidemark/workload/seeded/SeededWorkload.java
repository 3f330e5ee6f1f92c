package dev.tidemark.workload.seeded;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.spec.Edge;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.WorkloadSpec.Timing;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Grid;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.spec.formulas.EventFormula;
import dev.tidemark.verdict.Target;
import dev.tidemark.workload.aim.Aim;
import dev.tidemark.workload.aim.Aimer;
import dev.tidemark.workload.aim.Variation;
import dev.tidemark.workload.code.UserCode;
import dev.tidemark.workload.draw.Dice;
import dev.tidemark.workload.draw.KeyParts;
import dev.tidemark.workload.draw.KeySpace;
import dev.tidemark.workload.events.Evaluator;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.EventRun;
import dev.tidemark.workload.events.Relations;
import dev.tidemark.workload.events.RunCache;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.format.Boxing;
import dev.tidemark.workload.format.Formats;
import dev.tidemark.workload.format.OpaqueFields;
import dev.tidemark.workload.lives.Copies;
import dev.tidemark.workload.lives.Histories;
import dev.tidemark.workload.lives.Lives;
import dev.tidemark.workload.timeline.Lane;
import dev.tidemark.workload.timeline.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All the events of one seed. */
public final class SeededWorkload implements Workload {
  private static final int RECENT_RUNS = 8;

  public final Aimer.Outcome aimed;
  public final boolean hasBadTimes;

  private final List<InputModel> models;
  private final KeySpace keySpace;
  private final Texts texts;
  private final Formats formats;
  private final long epochMillis;
  private final long durationMillis;
  private final long endBeginsAtMillis;
  private final long horizon;
  private final OptionalLong farAheadTime;
  private final long farAheadReachMillis;
  private final List<Long> boundaryHoldsMillis;
  private final boolean changesVersions;
  private final EventSource[] sources;
  private final @Nullable Evaluator[] filters;
  private final @Nullable UserEvents userEvents;
  private final Event finishing;
  private final EventRun pair;
  private final RunCache<EventRun> recent;

  /** A variant other than 0 has the same partitions and batches, with other events in them. */
  public SeededWorkload(
      Model model, long seed, long variant, Formats formats, UserCode user, BoundaryWatch watch) {
    this.formats = formats;
    texts = formats.texts();
    models = model.inputs();
    keySpace = model.keySpace();
    finishing = newEvent();
    pair = new EventRun(finishing);
    Timeline timeline = new Timeline(model.spec(), seed, model.startMillis());
    Timing timing = model.spec().workload().timing();
    epochMillis = timeline.epochMillis() - (timing == null ? 0 : timing.clockBehindMillis());
    boundaryHoldsMillis = timeline.boundaryHoldsMillis();
    changesVersions = timeline.has(Edge.CHANGING_VERSIONS);
    hasBadTimes = timeline.has(Edge.BAD_TIMES);
    sources = new EventSource[models.size()];
    filters = new Evaluator[models.size()];
    boolean meets = timeline.has(Edge.MET_CONDITIONS);
    List<KeySpace> keys =
        models.stream().map(input -> model.keysOf(input, timeline, texts)).toList();
    long sampled = models.stream().filter(each -> each.sample() != null).count();
    List<Copies> copies = new ArrayList<>();
    // Samples and an input that makes keys come first, since the others take theirs from those.
    for (InputModel input :
        models.stream()
            .sorted(
                Comparator.comparing((InputModel each) -> each.sample() == null)
                    .thenComparing(each -> !each.input().makesKeys()))
            .toList()) {
      InputModel owner = model.keyOwnerFor(input);
      sources[input.index()] =
          new EventSource(
              model.spec(),
              input,
              keys.get(input.index()),
              texts,
              meets ? NeededValues.of(model, input, keys, texts, seed) : List.of(),
              model.needs().joins(input.name()),
              owner == null ? null : sources[owner.index()].histories,
              () -> model.limitsMillis(user.loader),
              timeline,
              newEvent(),
              variant);
      if (sources[input.index()].histories instanceof Copies own) {
        copies.add(own);
        if (copies.size() == sampled) {
          Copies.deal(copies, model.spec().workload().spanMillis());
        }
      }
    }
    userEvents = UserEvents.ifAny(model, seed ^ variant, texts, user);
    recent = new RunCache<>(this, RECENT_RUNS, () -> new EventRun(finishing), this::load);
    // There are no filters yet, which would take what is only tried for what the job was sent.
    if (meets && variant == 0 && !model.needs().pairings().isEmpty()) {
      new BoundPairs(model, sources, forAiming(model))
          .draw(timeline.originMillis(), timeline.dice(16));
    }
    if (variant == 0 && timeline.has(Edge.CROSSED_PAIRS)) {
      for (long gapMillis : model.needs().sessionGapsMillis()) {
        new SessionBridges(forAiming(model), gapMillis, timeline.dice(1_700))
            .draw(model::generates);
      }
    }
    Scene scene = model.spec().workload().scene();
    if (scene != null && scene.varied()) {
      new Variation(scene, model.constants(), texts)
          .applyTo(forAiming(model), models.stream().map(InputModel::name).toList());
    }
    boolean aims = variant == 0 && timeline.has(Edge.BOUNDARY_VALUES);
    aimed =
        aims
            ? aim(model, seed, user, timeline.dice(900))
            : new Aimer.Outcome(Map.of(), List.of(), List.of(), List.of());
    for (InputModel input : models) {
      if (timing != null && timing.sooner() > 1) {
        sendSooner(input.index(), timing.sooner(), timeline.originMillis());
      }
      EventFormula filter = model.formulas().filters().get(input.name());
      filters[input.index()] = filter == null ? null : new Evaluator(filter, watch);
    }
    LongSummaryStatistics ends =
        Arrays.stream(sources)
            .flatMap(source -> Arrays.stream(source.lanes))
            .mapToLong(lane -> lane.appendedAtMillis(lane.length()))
            .filter(millis -> millis > 0)
            .summaryStatistics();
    durationMillis = Math.max(0, ends.getMax());
    endBeginsAtMillis = Math.min(durationMillis, ends.getMin());
    Grid window = timeline.grid();
    horizon = timeline.horizon() + window.sizeMillis() + window.latenessMillis();
    farAheadTime = farAheadTime();
    farAheadReachMillis = horizon - (timeline.originMillis() + timeline.spanMillis());
  }

  private OptionalLong farAheadTime() {
    for (int input = 0; input < sources.length; input++) {
      for (int partition = 0; partition < sources[input].lanes.length; partition++) {
        OptionalInt offset = sources[input].lanes[partition].farAheadOffset();
        if (offset.isPresent()) {
          Event event = newEvent();
          load(EventIds.of(input, partition, offset.getAsInt()), event);
          return OptionalLong.of(event.time);
        }
      }
    }
    return OptionalLong.empty();
  }

  private Aimer.Outcome aim(Model model, long seed, UserCode user, Dice dice) {
    Aiming events = forAiming(model);
    List<Aim> wanted = FormulaScope.aimsOf(model).stream().filter(model::canAim).toList();
    Supplier<Aimer.Outcome> search =
        () ->
            Aimer.aim(
                model.aims(),
                wanted,
                events,
                model::generates,
                model.spec().workload().mayHave(Edge.MET_CONDITIONS),
                user.loader,
                dice);
    boolean ofSeedAlone =
        userEvents == null && !model.aims().hasModels() && model.startMillis().isEmpty();
    return ofSeedAlone ? model.aims().last.repeatedOr(seed, events, search) : search.get();
  }

  public Aiming forAiming(Model model) {
    return new Aiming(this, model, sources, userEvents, texts);
  }

  /** From now on it admits the events that the inputs' filters would drop. */
  public void dropFilters() {
    Arrays.fill(filters, null);
  }

  private void sendSooner(int input, long factor, long zeroTime) {
    for (int partition = 0; partition < partitions(input); partition++) {
      long firstId = EventIds.of(input, partition, 0);
      lane(input, partition)
          .sendSooner(
              factor,
              zeroTime,
              offset -> {
                draw(firstId + offset);
                return finishing.time;
              });
    }
  }

  @Override
  public long epochMillis() {
    return epochMillis;
  }

  @Override
  public long durationMillis() {
    return durationMillis;
  }

  @Override
  public long endBeginsAtMillis() {
    return endBeginsAtMillis;
  }

  @Override
  public long horizon() {
    return horizon;
  }

  @Override
  public boolean hasFarAheadEvent() {
    return farAheadTime.isPresent();
  }

  @Override
  public boolean followsFarAheadEvent(long time) {
    return farAheadTime.isPresent()
        && time >= farAheadTime.getAsLong()
        && time <= farAheadTime.getAsLong() + farAheadReachMillis;
  }

  @Override
  public List<Long> boundaryHoldsMillis() {
    return boundaryHoldsMillis;
  }

  @Override
  public boolean changesVersions() {
    return changesVersions;
  }

  @Override
  public int partitions(int input) {
    return sources[input].lanes.length;
  }

  @Override
  public long addedAtMillis(int input, int partition) {
    return lane(input, partition).addedAtMillis();
  }

  @Override
  public int length(int input, int partition) {
    return lane(input, partition).length();
  }

  @Override
  public long appendedAtMillis(int input, int partition, int offset) {
    return lane(input, partition).appendedAtMillis(offset);
  }

  @Override
  public long timestamp(long id) {
    int input = EventIds.input(id);
    Changelog changelog = sources[input].changelog;
    if (models.get(input).input().timestamp() == Contract.Timestamp.SEND_TIME
        && (changelog == null || !changelog.deletesByTombstone(id))) {
      Lane lane = lane(input, EventIds.partition(id));
      return epochMillis + lane.appendedAtMillis(EventIds.offset(id)) - lane.leadMillis();
    }
    int index = recent.seek(id);
    return recent.current().times[index];
  }

  @Override
  public int appendedBy(int input, int partition, long atMillis) {
    return lane(input, partition).appendedBy(atMillis);
  }

  @Override
  public Event newEvent() {
    int fields = 0;
    for (InputModel model : models) {
      fields = Math.max(fields, model.input().fields().size());
    }
    return new Event(fields + 1);
  }

  @Override
  public void load(long id, Event into) {
    int index = recent.seek(id);
    recent.current().get(index, into);
  }

  @Override
  public void load(long firstId, int count, EventRun into) {
    int input = EventIds.input(firstId);
    sources[input].make(firstId, count, into);
    Contract.Input rules = models.get(input).input();
    boolean mayChangeAny =
        userEvents != null || filters[input] != null || rules.maxAheadMillis() != null;
    boolean asDrawn =
        !mayChangeAny && models.get(input).feed().resends() == null && !rules.fromDebezium();
    for (int index = 0; !asDrawn && index < count; index++) {
      if (loadOriginalOf(firstId + index)) {
        finishing.duplicate = rules.deduplicateBy() != null || rules.changelog() != null;
      } else if (mayChangeAny) {
        into.get(index, finishing);
        finish(null);
      } else {
        continue;
      }
      into.set(index, finishing, !admits(finishing));
    }
    Changelog changelog = sources[input].changelog;
    for (int index = 0; changelog != null && rules.fromDebezium() && index < count; index++) {
      long id = firstId + index;
      into.changes[index] = () -> changelog.changeOf(id, timestamp(id), this::valuesOf);
    }
  }

  private long[] valuesOf(long id) {
    draw(id);
    finish(null);
    return finishing.values.clone();
  }

  @Override
  public void relate(long id, Relations.Listener listener) {
    Changelog changelog = sources[EventIds.input(id)].changelog;
    if (changelog != null) {
      changelog.relate(id, listener);
    }
    if (loadOriginalOf(id)) {
      listener.repeats(finishing.id);
      return;
    }
    Histories histories = sources[EventIds.input(id)].histories;
    if (histories != null && histories.neededBy(id) != id) {
      listener.needs(histories.neededBy(id));
    }
    if (userEvents != null) {
      draw(id);
      finish(listener::drawsFrom);
    }
  }

  /**
   * Whether a record repeats another, which is then the event in hand. Only a record that every
   * consumer takes is repeated, so that the repeat is never the first to count.
   */
  private boolean loadOriginalOf(long id) {
    long original = sources[EventIds.input(id)].originalOf(id);
    if (original == Resender.NONE) {
      return false;
    }
    draw(original);
    finish(null);
    Contract.Input input = models.get(EventIds.input(id)).input();
    return !finishing.corrupt && input.versions().get(finishing.version).unreadableBy().isEmpty();
  }

  private void draw(long id) {
    int index = (int) (id & 1);
    sources[EventIds.input(id)].make(id - index, index + 1, pair);
    pair.get(index, finishing);
  }

  /** Applies the user's code and the contract's limit on times to the event in hand. */
  private void finish(@Nullable LongConsumer subjects) {
    if (userEvents != null && !finishing.deletes) {
      userEvents.finish(finishing, subjects);
    }
    Long maxAheadMillis = models.get(EventIds.input(finishing.id)).input().maxAheadMillis();
    if (maxAheadMillis != null
        && !finishing.corrupt
        && finishing.time - timestamp(finishing.id) > maxAheadMillis) {
      finishing.corrupt = true;
      finishing.implausible = true;
    }
  }

  @Override
  public boolean admits(Event event) {
    Evaluator filter = filters[EventIds.input(event.id)];
    return !event.duplicate && (filter == null || filter.run(event)[filter.resultRegister(0)] == 1);
  }

  @Override
  public String keyText(long key) {
    if (key < 0 || key >= keySpace.keys()) {
      return "(a key that no event has)";
    }
    KeyParts parts = keySpace.parts();
    return parts == null
        ? String.valueOf(Boxing.box(keySpace.valueOf(key), keySpace.type(), texts))
        : IntStream.range(0, parts.size())
            .mapToObj(
                part ->
                    String.valueOf(
                        Boxing.box(parts.valueOf(key, part), parts.space(part).type(), texts)))
            .collect(Collectors.joining(","));
  }

  @Override
  public Map<String, Object> describe(Event event) {
    Map<String, Object> values = new LinkedHashMap<>();
    List<Field> fields = models.get(EventIds.input(event.id)).input().fields();
    for (int slot = 0; slot < fields.size(); slot++) {
      Object value = box(event.values[slot], fields.get(slot).type());
      if (value != null) {
        values.put(fields.get(slot).name(), value);
      }
    }
    Changelog changelog = sources[EventIds.input(event.id)].changelog;
    if (changelog != null) {
      changelog.describe(event, values);
    } else if (event.deletes) {
      values.put(SequentialModel.Outputs.TOMBSTONE, true);
    }
    return values;
  }

  @Override
  public @Nullable Object box(long value, Type type) {
    return Boxing.box(value, type, texts);
  }

  /** That each generated changelog's last state shows a delete, and that lives have each step. */
  List<Target> histories(IntPredicate generated) {
    List<Target> targets = new ArrayList<>();
    for (InputModel input : models) {
      Changelog changelog = sources[input.index()].changelog;
      if (changelog != null && generated.test(input.index())) {
        targets.add(FormulaScope.deletesIn(input, changelog.endsWithoutARow()));
      }
      if (sources[input.index()].histories instanceof Lives lives
          && generated.test(input.index())) {
        targets.addAll(FormulaScope.stepsIn(input, lives::reaches));
      }
    }
    return targets;
  }

  @Override
  public OpaqueFields opaqueFields(int input) {
    return new OpaqueFields(models.get(input).name(), models.get(input).input(), formats);
  }

  private Lane lane(int input, int partition) {
    return sources[input].lanes[partition];
  }
}
