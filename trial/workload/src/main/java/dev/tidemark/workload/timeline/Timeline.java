package dev.tidemark.workload.timeline;

import dev.tidemark.spec.Edge;
import dev.tidemark.spec.JvmOptions;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Grid;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.spec.fields.Wire;
import dev.tidemark.workload.draw.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a seed decides for all inputs at once: its edge cases, its time origin, the pace of its
 * traffic, which keys are hot when, and where watermarks are held on a boundary.
 */
public final class Timeline {
  /** The trial's traffic is cut into this many equal eras, each with its versions and hot keys. */
  public static final int ERAS = 16;

  private static final int SLICES = 64;
  private static final int PROBES = 12;
  private static final long YEAR_MILLIS = 365 * 86_400_000L;
  private static final long FIRST_ORIGIN_MILLIS = 1_577_836_800_000L;

  /**
   * A moment at which every partition's largest time is exactly {@code heldTime}. That puts the
   * watermark on a boundary of the window from {@code windowStart}, or 1 ms off it.
   */
  public record Probe(long heldTime, long windowStart) {}

  private final long seed;
  private final Grid grid;
  private final boolean[] edges = new boolean[Edge.values().length];
  private final long spanMillis;
  private final long epochMillis;
  private final long originMillis;
  private final double[] sliceStarts = new double[SLICES + 1];
  private final int[] hottestKeys = new int[ERAS];
  private final List<Probe> probes = new ArrayList<>();

  public Timeline(Spec spec, long seed) {
    this(spec, seed, OptionalLong.empty());
  }

  /**
   * @param startMillis the clock at the start, if the seed does not draw that
   */
  public Timeline(Spec spec, long seed, OptionalLong startMillis) {
    this.seed = seed;
    grid = Grid.probed(spec.contract(), spec.contract().mainInput(), seed);
    spanMillis = spec.workload().spanMillis();
    Dice dice = new Dice(seed, 0);
    // A stream of its own, so that a stored case without this edge keeps its events.
    Dice calendar = new Dice(seed, 4);
    for (Edge edge : Edge.values()) {
      Dice own =
          switch (edge) {
            case CALENDAR_TURNS -> calendar;
            case BOUNDARY_VALUES -> dice(5);
            case CROSSED_PAIRS -> dice(6);
            case CROSSED_PARTNERS -> dice(7);
            case UNORDERED_IDS -> dice(8);
            case ODD_TEXTS -> dice(9);
            case GLUED_KEYS -> dice(10);
            case BAD_TIMES -> dice(11);
            case MET_CONDITIONS -> dice(14);
            case UNMATCHED_KEYS -> dice(15);
            case SKIPPED_HOUR -> dice(31);
            default -> dice;
          };
      edges[edge.ordinal()] =
          own.chance(spec.workload().edges().getOrDefault(edge.toString(), 0.0));
    }
    long anyMillis = FIRST_ORIGIN_MILLIS + Dice.below(10 * YEAR_MILLIS, dice.nextLong());
    Optional<Long> turn =
        JvmOptions.of(spec.pipeline())
            .zone()
            .filter(named -> has(Edge.SKIPPED_HOUR))
            .flatMap(CalendarTurns::skippedIn)
            .or(
                () ->
                    has(Edge.CALENDAR_TURNS)
                        ? Optional.of(CalendarTurns.any(calendar))
                        : Optional.empty());
    epochMillis =
        startMillis.orElse(
            turn.map(at -> CalendarTurns.startBefore(at, anyMillis, spanMillis)).orElse(anyMillis));
    boolean crossing = dice.chance(2 / 3.0);
    long beforeZero =
        (long)
            (crossing
                ? spanMillis * dice.between(0.1, 0.9)
                : spanMillis + YEAR_MILLIS * dice.between(0.01, 10));
    // A log's own timestamps cannot be negative, so time must come from a field.
    boolean fromFields =
        spec.contract().inputs().values().stream().allMatch(Timeline::holdsNegativeTimes);
    originMillis = has(Edge.NEGATIVE_TIME) && fromFields ? -beforeZero : epochMillis;
    drawPace(dice(1));
    drawHotKeys(dice(2), spec.workload().keys());
    if (has(Edge.BOUNDARY_PROBES)) {
      drawProbes(dice(3), spec.contract());
    }
  }

  public boolean has(Edge edge) {
    return edges[edge.ordinal()];
  }

  /** The main input's, for this seed. */
  public Grid grid() {
    return grid;
  }

  public long seed() {
    return seed;
  }

  public Dice dice(long purpose) {
    return new Dice(seed, purpose);
  }

  public long epochMillis() {
    return epochMillis;
  }

  /** By era, the key of rank 0. The other ranks follow it, and wrap around. */
  public int[] hottestKeys() {
    return hottestKeys;
  }

  public List<Probe> probes() {
    return probes;
  }

  /** The simulated time in the middle of each probe's hold. */
  public List<Long> boundaryHoldsMillis() {
    return probes.stream()
        .map(probe -> probe.heldTime() - originMillis + holdMillis() / 2)
        .filter(at -> at > 0)
        .toList();
  }

  /** How long a partition stays silent on a probe, at least. */
  long holdMillis() {
    return Math.min(4_000, spanMillis / 100);
  }

  /** The event time at simulated time 0. */
  public long originMillis() {
    return originMillis;
  }

  public long spanMillis() {
    return spanMillis;
  }

  /** The event time one span after the traffic has ended. */
  public long horizon() {
    return originMillis + 2 * spanMillis;
  }

  /** The event time by which a share of the trial's traffic has happened. */
  long timeAt(double share) {
    int slice = Math.min(SLICES - 1, (int) (share * SLICES));
    double within = Math.min(1, share * SLICES - slice);
    double start = sliceStarts[slice];
    double elapsed =
        Math.min(sliceStarts[slice + 1], start + within * (sliceStarts[slice + 1] - start));
    return originMillis + (long) (elapsed * spanMillis);
  }

  /** Each slice has the same number of events, so a burst is a short one. */
  private void drawPace(Dice dice) {
    for (int slice = 0; slice < SLICES; slice++) {
      boolean burst = has(Edge.BURSTS) && dice.chance(0.12);
      sliceStarts[slice + 1] = sliceStarts[slice] + (burst ? dice.between(0.05, 0.3) : 1);
    }
    for (int slice = 1; slice <= SLICES; slice++) {
      sliceStarts[slice] /= sliceStarts[SLICES];
    }
  }

  private void drawHotKeys(Dice dice, int keys) {
    for (int era = 0; era < ERAS; era++) {
      boolean moves = era == 0 || (has(Edge.SHIFTING_HOT_KEYS) && era % 4 == 0);
      hottestKeys[era] = moves ? dice.below(keys) : hottestKeys[era - 1];
    }
  }

  /** A test that is wrong by 1 ms shows on the boundary or just before it, so most go there. */
  private void drawProbes(Dice dice, Contract contract) {

    long disorder =
        Objects.requireNonNull(contract.inputs().get(contract.mainInput()))
            .watermarks()
            .disorderMillis();
    for (int i = 0; i < PROBES; i++) {
      long around = timeAt(0.05 + 0.85 * (i + dice.between(0, 0.5)) / PROBES);
      long afterEnd = disorder + (i % 3 == 0 ? 0 : grid.latenessMillis());
      long near = around - afterEnd - grid.sizeMillis();
      long start = near - Math.floorMod(near - grid.offsetMillis(), grid.slideMillis());
      int off = dice.chance(0.5) ? 0 : dice.chance(0.75) ? -1 : 1;
      probes.add(new Probe(start + grid.sizeMillis() + afterEnd + off, start));
    }
  }

  private static boolean holdsNegativeTimes(Contract.Input input) {
    return input.time() != null
        && input.changelog() == null
        && input.sample() == null
        && input.versions().stream()
            .filter(version -> version.wire().format() == Wire.Format.PROTOBUF)
            .noneMatch(version -> hasUnsignedTime(input, version));
  }

  private static boolean hasUnsignedTime(Contract.Input input, Contract.Version version) {
    Map<String, Column> columns = version.wire().columns();
    return version.mappings().stream()
        .filter(each -> input.fields().get(input.indexOf(each.field())).draw() == Field.Draw.TIME)
        .anyMatch(each -> Objects.requireNonNull(columns.get(each.column())).unsigned());
  }
}
