package dev.tidemark.workload.mutants;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.workload.SceneEvents;
import dev.tidemark.workload.aim.Evaluation;
import dev.tidemark.workload.code.StageModel;
import dev.tidemark.workload.code.StageValues;
import dev.tidemark.workload.code.UserModel;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gives one copy of a contract's models the events of a scene, as they would reach a job. */
record ModelRun(SceneEvents scene, ModelLoader models, Pace pace) {
  /** A model cannot be made, or that of a stage has thrown. */
  static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** No job restarts here, so no call is ever repeated. */
  private static final StageModel.History NO_HISTORY =
      new StageModel.History() {
        @Override
        public void add(StageModel.Call call) {}

        @Override
        public void forEach(Consumer<StageModel.Call> action) {}
      };

  /** Runs the model of a whole job. Of an upsert, it gives only each key's last row. */
  void ofTheJob(BiConsumer<String, Map<String, Object>> rows) {
    Contract contract = scene.spec().contract();
    List<String> names = List.copyOf(contract.outputs().keySet());
    Map<List<Object>, Map<String, Object>> last = new LinkedHashMap<>();
    Workload workload = scene.workload();
    UserModel.Run run =
        scene
            .model(() -> models.newModel(Objects.requireNonNull(contract.model())))
            .start(
                workload.horizon(),
                (row, output) -> {
                  String name = names.get(output);
                  List<String> key = Objects.requireNonNull(contract.outputs().get(name)).key();
                  if (key == null) {
                    rows.accept(name, row);
                  } else {
                    last.put(List.of(name, key.stream().map(row::get).toList()), row);
                  }
                });
    List<Event> events = inOrderOfArrival(workload, contract.inputs().size());
    long[] watermarks =
        pace.watermarks(events.stream().mapToLong(event -> event.time).toArray(), scene.spec());
    for (int place = 0; place < events.size(); place++) {
      run.arrive(events.get(place), watermarks[place], (key, timer, setAt) -> false);
    }
    run.end((key, timer, setAt) -> false);
    last.forEach((key, row) -> rows.accept((String) key.get(0), row));
  }

  private static List<Event> inOrderOfArrival(Workload workload, int inputs) {
    List<Event> events = new ArrayList<>();
    for (int input = 0; input < inputs; input++) {
      for (int partition = 0; partition < workload.partitions(input); partition++) {
        for (int offset = 0; offset < workload.length(input, partition); offset++) {
          Event event = workload.newEvent();
          workload.load(EventIds.of(input, partition, offset), event);
          event.id = EventIds.of(input, partition, offset);
          if (!event.corrupt && workload.admits(event)) {
            events.add(event);
          }
        }
      }
    }
    events.sort(
        Comparator.comparingLong(
            event ->
                workload.appendedAtMillis(
                    EventIds.input(event.id),
                    EventIds.partition(event.id),
                    EventIds.offset(event.id))));
    return events;
  }

  /** Runs the model of one stage, and returns what it emits. */
  List<Evaluation.Stamped> ofAStage(
      StageValues values, StageCode stage, List<Evaluation.Arrival> arrivals) {
    StageModel model =
        new StageModel(
            stage,
            values,
            NO_HISTORY,
            why -> {
              throw new Broken();
            });
    model.stopTimersAfter(scene.workload().horizon(), scene.workload()::followsFarAheadEvent);
    long[] watermarks =
        pace.watermarks(
            arrivals.stream().mapToLong(each -> each.record().time()).toArray(), scene.spec());
    Map<String, StageModel.Key> keys = new LinkedHashMap<>();
    for (int place = 0; place < arrivals.size(); place++) {
      Evaluation.Arrival next = arrivals.get(place);
      StageModel.Key key =
          keys.computeIfAbsent(next.key(), text -> new StageModel.Key(keys.size(), text));
      model.fireTimers(key, watermarks[place], false);
      model.arrive(
          key, next.source(), next.record().time(), next.record().values(), watermarks[place]);
    }
    keys.values().forEach(key -> model.fireTimers(key, Long.MAX_VALUE, true));
    return keys.values().stream()
        .flatMap(key -> key.emitted().stream())
        .map(record -> new Evaluation.Stamped(record.time, record.values))
        .sorted(Comparator.comparingLong(Evaluation.Stamped::time))
        .toList();
  }
}
