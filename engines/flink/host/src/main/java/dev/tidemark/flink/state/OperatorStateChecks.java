package dev.tidemark.flink.state;

import dev.tidemark.flink.internals.OperatorStates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.OperatorStateBackend;

/** Shows a task's operator and broadcast state to a {@link SerializerProbe} at each snapshot. */
public final class OperatorStateChecks {
  private record Place(int backend, String state, String side) {}

  private final List<OperatorStateBackend> backends = new ArrayList<>();
  private final Map<Place, Optional<SerializerProbe>> probes = new HashMap<>();

  private final Consumer<TypeSerializer<?>> onNewState;

  public OperatorStateChecks(Consumer<TypeSerializer<?>> onNewState) {
    this.onNewState = onNewState;
  }

  void add(OperatorStateBackend backend) {
    backends.add(backend);
  }

  public void snapshotTaken() {
    for (int backend = 0; backend < backends.size(); backend++) {
      for (OperatorStates.Part part : OperatorStates.of(backends.get(backend))) {
        probes
            .computeIfAbsent(new Place(backend, part.state(), part.side()), first -> probeOf(part))
            .ifPresent(probe -> probe.check(valuesOf(part)));
      }
    }
  }

  private Optional<SerializerProbe> probeOf(OperatorStates.Part part) {
    onNewState.accept(part.serializer());
    return Optional.ofNullable(
        SerializerProbe.of(part.state(), part.serializer(), SerializerProbe.Written.LATER));
  }

  private static List<Object> valuesOf(OperatorStates.Part part) {
    return StreamSupport.stream(part.values().spliterator(), false)
        .filter(Objects::nonNull)
        .map(Object.class::cast)
        .toList();
  }
}
