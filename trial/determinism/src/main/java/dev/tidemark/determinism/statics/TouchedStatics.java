package dev.tidemark.determinism.statics;

import dev.tidemark.determinism.hooks.ByIdentity;
import dev.tidemark.determinism.hooks.SharedCalls;
import dev.tidemark.determinism.hooks.StaticUses;
import dev.tidemark.determinism.runtime.PipelineLoader;
import java.lang.reflect.Field;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The static fields of the job's own that the tasks of one trial have touched, and that are not
 * inert. The instance fields of an enum or a Scala object count as static ones, since a process has
 * one of each.
 */
public final class TouchedStatics implements StaticUses.Listener {
  private record Place(ByIdentity type, String field) {
    Class<?> declaring() {
      return (Class<?>) type.object();
    }
  }

  /** A final field, with what it held when it was judged. */
  private record Judged(Field field, List<@Nullable Object> values, Inert inert) {}

  private final Predicate<Class<?>> isOwn;
  private final NavigableMap<String, String> found = new TreeMap<>();
  private final Map<Place, Optional<Judged>> ofThisProcess = new LinkedHashMap<>();
  private BooleanSupplier runsSpecsCode = () -> false;
  private boolean inTask;
  private int latestAttempt;

  public TouchedStatics(Predicate<Class<?>> isOwn) {
    this.isOwn = isOwn;
    SharedCalls.forget();
  }

  /** A spec's generator and model run within tasks' steps, but are no part of the job. */
  public void overlookWhile(BooleanSupplier isSpecsCode) {
    runsSpecsCode = isSpecsCode;
  }

  public void taskRuns(int attempt) {
    inTask = true;
    if (attempt > latestAttempt) {
      // The tasks may be of another release now, whose fields have the same numbers.
      latestAttempt = attempt;
      StaticUses.forget();
    }
  }

  public void taskPauses() {
    inTask = false;
  }

  @Override
  public boolean isInTask() {
    return inTask && !runsSpecsCode.getAsBoolean();
  }

  @Override
  public void touched(Class<?> declaring, String field) {
    if (declaring.getClassLoader() instanceof PipelineLoader) {
      ofThisProcess.computeIfAbsent(new Place(new ByIdentity(declaring), field), this::judge);
    }
  }

  private Optional<Judged> judge(Place place) {
    try {
      if (!isOwn.test(place.declaring()) || SafeTypes.isGenerated(place.declaring())) {
        return Optional.empty();
      }
      Field field = place.declaring().getDeclaredField(place.field);
      PipelineLoader loader = (PipelineLoader) place.declaring().getClassLoader();
      if (field.isSynthetic()) {
        return Optional.empty();
      } else if (loader.isFinalAsCompiled(field)) {
        return Optional.of(judgeValuesOf(field));
      }
      note(place, "is not final");
    } catch (NoSuchFieldException | NoClassDefFoundError e) {
      note(place, "cannot be examined, since the jars lack a class that its objects name");
    }
    return Optional.empty();
  }

  private Judged judgeValuesOf(Field field) {
    List<@Nullable Object> values = Fields.valuesOf(field);
    Inert inert = new Inert(field, values, isOwn);
    inert.snapshots().forEach(Snapshot::compareAtCalls);
    return new Judged(field, values, inert);
  }

  private void note(Place place, String why) {
    found.putIfAbsent(Fields.nameOf(place.declaring(), place.field), why);
  }

  /** Call it before the static fields are reset. */
  public void processEnds() {
    noteObjections();
    ofThisProcess.clear();
    SharedCalls.forget();
    StaticUses.forget();
  }

  /** By each field's name, as {@code Class.field}, why it is not inert. */
  public NavigableMap<String, String> found() {
    noteObjections();
    return new TreeMap<>(found);
  }

  private void noteObjections() {
    ofThisProcess.forEach(
        (place, judged) -> judged.flatMap(this::objection).ifPresent(why -> note(place, why)));
  }

  /** A field may have been announced before its class's initialiser had given it a value. */
  private Optional<String> objection(Judged before) {
    boolean isSame = identities(Fields.valuesOf(before.field)).equals(identities(before.values));
    return before.inert.objection().or(() -> isSame ? Optional.empty() : lateObjection(before));
  }

  private Optional<String> lateObjection(Judged before) {
    Inert now = new Inert(before.field, Fields.valuesOf(before.field), isOwn);
    return now.objection()
        .or(
            () ->
                now.snapshots().isEmpty()
                    ? Optional.empty()
                    : Optional.of("got its value too late to tell whether a task changes it"));
  }

  private static List<Optional<ByIdentity>> identities(List<@Nullable Object> values) {
    return values.stream().map(value -> Optional.ofNullable(value).map(ByIdentity::new)).toList();
  }
}
