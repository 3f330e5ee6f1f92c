package dev.tidemark.workload.code;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.GraphCode;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.workload.format.Boxing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One trial's compiled stages, and what the longs of their records stand for. */
public final class StageValues {
  /** By stage, of the model that is given the surviving history. It is the first to be made. */
  public final Map<String, ModelTimers> modelTimers = new LinkedHashMap<>();

  private final GraphCode code;
  private final Texts texts;
  private final BoundaryWatch watch;
  private final Function<String, SequentialModel> models;
  private final UnaryOperator<SequentialModel> watched;

  /** By their names, the classes of the models that have been made. */
  private final Map<String, Class<?>> classes = new LinkedHashMap<>();

  public StageValues(
      GraphCode code,
      Texts texts,
      Function<String, SequentialModel> models,
      BoundaryWatch watch,
      UnaryOperator<SequentialModel> watched) {
    this.watched = watched;
    this.watch = watch;
    this.code = code;
    this.texts = texts;
    this.models = models;
  }

  public GraphCode code() {
    return code;
  }

  /** For the formulas of records that the job has made. */
  public BoundaryWatch watch() {
    return watch;
  }

  /** A new instance of the user's class. */
  SequentialModel model(String type, boolean ofSurvivingHistory) {
    SequentialModel model = models.apply(type);
    classes.put(type, model.getClass());
    return SpecCalls.ofThisThread().around(ofSurvivingHistory ? watched.apply(model) : model);
  }

  /** Whether an instance that has been made can go on after a restart of the job. */
  boolean outlivesRestarts(String type) {
    return SelfContained.is(type, Objects.requireNonNull(classes.get(type)).getClassLoader());
  }

  public @Nullable Object box(long value, Type type) {
    return Boxing.box(value, type, texts);
  }

  /** A record's fields by name, as numbers, strings and booleans. */
  Map<String, Object> describe(Layout layout, long[] record) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (int place = 0; place < layout.size(); place++) {
      Object value = box(record[place], layout.slots().get(place).type());
      if (value != null && !layout.slots().get(place).name().endsWith(Layout.EVENT)) {
        fields.put(layout.slots().get(place).name(), value);
      }
    }
    return fields;
  }

  /** Shows records to the user's class. Each view is valid until the next is asked for. */
  Function<long[], Values> viewer(Layout layout) {
    NamedValues view = new NamedValues(texts, layout);
    return record -> {
      view.show(record);
      return view;
    };
  }

  /** The inverse of {@link #describe}. */
  EmittedFields reader(Layout layout) {
    return new EmittedFields(layout, texts);
  }
}
