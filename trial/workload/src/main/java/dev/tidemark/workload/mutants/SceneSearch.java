package dev.tidemark.workload.mutants;

import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Edge;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.sql.Latitude;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.aim.Constants;
import dev.tidemark.workload.aim.Variation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks for scenes that tell a contract's mutants apart. It tries a fixed list, the most ordinary
 * first, so it depends on the spec alone. A scene has unusual values only if some mutant needs
 * them.
 */
public final class SceneSearch {
  /** Runs what may call the user's classes. */
  public interface UserCode {
    <T> T run(Function<ClassLoader, T> work);

    /** For classes that need no sandbox. */
    static UserCode in(ClassLoader loader) {
      return new UserCode() {
        @Override
        public <T> T run(Function<ClassLoader, T> work) {
          return work.apply(loader);
        }
      };
    }
  }

  /** So many seeds of scenes of one size, whose span is the spec's over the divisor. */
  private record Size(int events, int keys, int spanDivisor, int seeds) {}

  /** Few keys reach high counts and ranks, and many leave some keys alone. */
  private static final List<Size> AIMED =
      List.of(
          new Size(2_000, 100, 1, 2),
          new Size(2_000, 4, 1, 2),
          new Size(2_000, 16, 64, 2),
          new Size(200, 4, 1, 3));

  /**
   * Few events let each of them decide a row, as behind a rank, and over a whole span they let
   * timers fire.
   */
  private static final List<Size> VARIED =
      List.of(
          new Size(512, 64, 1, 24),
          new Size(256, 4, 16, 16),
          new Size(48, 4, 1, 24),
          new Size(48, 4, 64, 48),
          new Size(12, 2, 256, 96));

  private static final List<Size> FREED = List.of(new Size(256, 32, 1, 6), new Size(32, 4, 64, 16));

  private static final List<Size> NULLED =
      List.of(new Size(512, 32, 1, 1), new Size(128, 4, 64, 2));

  private static final int MOST_PAIRED_FIELDS = 12;

  /** For the limits that only a trial of some size reaches. */
  private static final List<Size> LARGE = List.of(new Size(20_000, 500, 1, 2));

  /** Of events, each counted once for every contract that is evaluated on it. */
  private static final long MOST_STEPS = 8_000_000;

  /** Each is an execution of the job, in every runner. */
  private static final int MOST_SCENES = 12;

  private record Found(Scene scene, BitSet tells) {}

  private final Spec spec;
  private final Function<Spec, Scenarios> scenariosOf;
  private final Mutants mutants;
  private final UserCode userCode;
  private final Runnable onStep;
  private final Map<List<Object>, Scenarios> bySize = new HashMap<>();
  private final BitSet untold = new BitSet();
  private final List<Found> found = new ArrayList<>();
  private long steps;

  /**
   * @param scenariosOf for a spec that differs from this one in its workload
   * @param onStep tells a watchdog that the work is getting on
   */
  public SceneSearch(
      Spec spec,
      Function<Spec, Scenarios> scenariosOf,
      Mutants mutants,
      UserCode userCode,
      Runnable onStep) {
    this.onStep = onStep;
    this.spec = spec;
    this.scenariosOf = scenariosOf;
    this.mutants = mutants;
    this.userCode = userCode;
    untold.set(0, mutants.names().size());
  }

  public Programme run() {
    Constants constants = Constants.in(spec.contract());
    List<String> neverNull = new ArrayList<>(Variation.neverNull(spec.contract(), constants));
    tryAll(AIMED, false, null);
    // A blind search cannot keep away from what the spec says that production never reaches.
    boolean blind = !spec.assume().taken().containsKey(Assumption.UNREACHED_BOUNDARIES.toString());
    if (blind) {
      tryAll(VARIED, true, null);
      if (spec.workload().mayHave(Edge.MET_CONDITIONS)) {
        Variation.openFields(spec.contract(), constants)
            .forEach(field -> tryAll(FREED, true, field));
        tryNulls(neverNull);
      }
    }
    dropThoseThatLaterOnesCover();
    if (spec.workload().events() > AIMED.get(0).events) {
      tryAll(LARGE, false, null);
    }
    List<String> notMeasured = new ArrayList<>(mutants.notMeasured());
    found.forEach(each -> neverNull.removeAll(each.scene.nulled()));
    // Nothing says whether an output with no query would get a row that its sink refuses.
    boolean allQueried = spec.contract().queried().size() == spec.contract().outputs().size();
    if (blind && allQueried && spec.workload().mayHave(Edge.MET_CONDITIONS)) {
      neverNull.removeAll(addNullsIn(neverNull.stream().filter(this::isOfNoChangelog).toList()));
    }
    if (!neverNull.isEmpty()) {
      notMeasured.add(
          "nulls in %s (if production has some, describe the field with 'or null')"
              .formatted(String.join(", ", neverNull)));
    }
    return new Programme(
        Mutants.numbered(mutants.names()),
        found.stream()
            .map(each -> new Programme.Entry(each.scene, each.tells.stream().boxed().toList()))
            .toList(),
        notMeasured);
  }

  /**
   * One part of a query may take care of several fields' nulls, and a job may mishandle any one of
   * those. So a scene has nulls in every field where they alone tell some mutant apart.
   */
  private void tryNulls(List<String> fields) {
    BitSet left = (BitSet) untold.clone();
    List<List<String>> telling = new ArrayList<>();
    for (String field : fields) {
      BitSet tells = toldByNullsIn(List.of(field), untold);
      if (!tells.isEmpty()) {
        left.andNot(tells);
        telling.add(List.of(field));
      }
    }
    // Some mistakes need two, as that of a join on which a null is to meet a null.
    for (int one = 0; one < Math.min(fields.size(), MOST_PAIRED_FIELDS); one++) {
      for (int other = 0; other < one; other++) {
        List<String> pair = List.of(fields.get(other), fields.get(one));
        BitSet tells = toldByNullsIn(pair, left);
        if (!tells.isEmpty()) {
          left.andNot(tells);
          telling.add(pair);
        }
      }
    }
    if (!telling.isEmpty()) {
      tryAll(NULLED, true, null, telling.stream().flatMap(List::stream).distinct().toList());
      telling.forEach(some -> tryAll(NULLED, true, null, some));
    }
  }

  /**
   * A query gives every null a meaning, also where no mutant turns on it, and a job may give it
   * another. Returns those of the fields that a further scene has nulls in.
   */
  private List<String> addNullsIn(List<String> fields) {
    Scene plain = firstOf(NULLED.get(0), false);
    List<String> nulled = new ArrayList<>(fields);
    if (!nulled.isEmpty() && !isAdmitted(plain.withNullsIn(nulled))) {
      nulled.clear();
      for (String field : fields) {
        nulled.add(field);
        if (!isAdmitted(plain.withNullsIn(nulled))) {
          nulled.remove(field);
        }
      }
    }
    if (!nulled.isEmpty()) {
      found.add(new Found(plain.withNullsIn(nulled), new BitSet()));
    }
    return nulled;
  }

  /** A query sees only a table's last rows, and an earlier one could give a sink a null key. */
  private boolean isOfNoChangelog(String field) {
    return spec.contract().inputs().entrySet().stream()
        .filter(input -> input.getValue().changelog() != null)
        .noneMatch(input -> field.startsWith(Latitude.nameOf(input.getKey(), "")));
  }

  private boolean isAdmitted(Scene scene) {
    onStep.run();
    Scenarios scenarios = scenariosFor(scene);
    return userCode
        .run(loader -> scenarios.eventsOf(scene, loader).map(mutants::admit))
        .filter(BooleanSupplier::getAsBoolean)
        .isPresent();
  }

  private Scenarios scenariosFor(Scene scene) {
    return bySize.computeIfAbsent(
        List.of(scene.drawn(0, null), scene.appliedTo(spec.contract())),
        any -> scenariosOf.apply(scene.appliedTo(spec)));
  }

  private BitSet toldByNullsIn(List<String> fields, BitSet asked) {
    BitSet left = (BitSet) asked.clone();
    for (Size size : NULLED) {
      for (int seed = 0; seed < size.seeds && !left.isEmpty() && goesOn(); seed++) {
        left.andNot(toldBy(firstOf(size, true).withNullsIn(fields).drawn(seed, null), left));
      }
    }
    left.xor(asked);
    return left;
  }

  private Scene firstOf(Size size, boolean varied) {
    return Scene.of(spec, size.events, size.keys, size.spanDivisor, varied);
  }

  private void tryAll(List<Size> sizes, boolean varied, @Nullable String freed) {
    tryAll(sizes, varied, freed, List.of());
  }

  private void tryAll(
      List<Size> sizes, boolean varied, @Nullable String freed, List<String> nulled) {
    for (Size size : sizes) {
      Scene first = firstOf(size, varied).withNullsIn(nulled);
      for (int seed = 0; seed < size.seeds && goesOn(); seed++) {
        Scene scene = first.drawn(seed, freed);
        BitSet tells = toldBy(scene, untold);
        if (!tells.isEmpty()) {
          untold.andNot(tells);
          found.add(new Found(scene, tells));
        }
      }
    }
  }

  private boolean goesOn() {
    return !untold.isEmpty() && steps < MOST_STEPS && found.size() < MOST_SCENES;
  }

  private void dropThoseThatLaterOnesCover() {
    for (int place = found.size() - 2; place >= 0; place--) {
      BitSet left = (BitSet) found.get(place).tells.clone();
      List<Found> later = found.subList(place + 1, found.size());
      List<BitSet> taken = new ArrayList<>();
      for (Found other : later) {
        BitSet tells = left.isEmpty() ? new BitSet() : toldBy(other.scene, left);
        left.andNot(tells);
        taken.add(tells);
      }
      if (left.isEmpty()) {
        for (int i = 0; i < later.size(); i++) {
          later.get(i).tells.or(taken.get(i));
        }
        found.remove(place);
      }
    }
  }

  private BitSet toldBy(Scene scene, BitSet asked) {
    onStep.run();
    steps += scene.events() * (asked.cardinality() + 2L);
    Scenarios scenarios = scenariosFor(scene);
    Supplier<BitSet> answer =
        userCode.run(
            loader ->
                scenarios
                    .eventsOf(scene, loader)
                    .map(events -> mutants.toldApartBy(events, asked))
                    .orElse(BitSet::new));
    return answer.get();
  }
}
