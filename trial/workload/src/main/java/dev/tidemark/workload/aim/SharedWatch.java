package dev.tidemark.workload.aim;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.workload.aim.ModelBoundary.State;
import dev.tidemark.workload.probe.Place;
import dev.tidemark.workload.probe.ProbingLoader;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sees whether a model's totals over several keys meet their limits in the order that the job got.
 * Faults decide that order after the events are drawn, so the aiming cannot tell.
 */
public final class SharedWatch {
  private final String type;
  private final ProbingLoader copies;
  private final Map<Place, ModelBoundary> owed;
  private final Set<Place> unmet;

  SharedWatch(String type, ProbingLoader copies, Map<Place, ModelBoundary> owed) {
    this.type = type;
    this.copies = copies;
    this.owed = owed;
    unmet = new HashSet<>(owed.keySet());
  }

  boolean isOf(SequentialModel model) {
    return !unmet.isEmpty() && model.getClass().getName().equals(type);
  }

  /** The same model, but a copy gets each of its calls too. */
  SequentialModel around(SequentialModel model) {
    try {
      copies.showTo(null);
      return new Watched(model, copies.newModel());
    } catch (ReflectiveOperationException | RuntimeException | LinkageError staysOwed) {
      return model;
    }
  }

  /** So far. A line with several limits has met them only if it has met all. */
  public List<ModelBoundary> boundaries() {
    List<ModelBoundary> missed = unmet.stream().map(owed::get).toList();
    return owed.values().stream()
        .distinct()
        .map(
            each ->
                missed.contains(each)
                    ? each
                    : new ModelBoundary(each.line(), each.kind(), State.SHARED_MET))
        .toList();
  }

  private final class Watched implements SequentialModel {
    private final SequentialModel model;
    private final SequentialModel copy;
    private boolean lost;

    Watched(SequentialModel model, SequentialModel copy) {
      this.model = model;
      this.copy = copy;
    }

    @Override
    public void onEvent(String input, Values event, Context context) {
      model.onEvent(input, event, context);
      repeat(same -> same.onEvent(input, event, new Mute(context)));
    }

    @Override
    public void onDelete(String input, Values key, Context context) {
      model.onDelete(input, key, context);
      repeat(same -> same.onDelete(input, key, new Mute(context)));
    }

    @Override
    public void onTimer(Context context) {
      model.onTimer(context);
      repeat(same -> same.onTimer(new Mute(context)));
    }

    @Override
    public void onEnd(Outputs outputs) {
      model.onEnd(outputs);
      repeat(same -> same.onEnd((output, row) -> {}));
    }

    private void repeat(Consumer<SequentialModel> call) {
      if (lost || unmet.isEmpty()) {
        return;
      }
      copies.showTo(
          (place, sight) -> {
            if (sight.gap() == 0) {
              unmet.remove(place);
            }
          });
      try {
        call.accept(copy);
      } catch (RuntimeException | AssertionError | LinkageError staysOwed) {
        lost = true;
      }
    }
  }

  /** The model's own call has emitted the rows and set the timers. */
  private record Mute(SequentialModel.Context real) implements SequentialModel.Context {
    @Override
    public void emit(String output, Map<String, ?> row) {}

    @Override
    public String key() {
      return real.key();
    }

    @Override
    public long time() {
      return real.time();
    }

    @Override
    public long watermark() {
      return real.watermark();
    }

    @Override
    public void setTimer(long time) {}

    @Override
    public void deleteTimer(long time) {}
  }
}
