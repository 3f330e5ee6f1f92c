package dev.tidemark.flink.state;

import dev.tidemark.flink.internals.TimerSetting;
import dev.tidemark.flink.release.TimerFactory;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.OperatorStateBackend;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;
import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;

/** Takes the place of the job's state backend and timer services. Operator state is Flink's own. */
public final class TracedBackend implements StateBackend, TimerFactory {
  private static final long serialVersionUID = 1;

  private final Keeping keeping;

  public TracedBackend(Keeping keeping) {
    this.keeping = keeping;
  }

  @Override
  public boolean supportsSavepointFormat(SavepointFormatType format) {
    return format == SavepointFormatType.NATIVE;
  }

  @Override
  public <K> CheckpointableKeyedStateBackend<K> createKeyedStateBackend(
      KeyedStateBackendParameters<K> parameters) throws Exception {
    return new TracedKeyedBackend<>(parameters, keeping);
  }

  @Override
  public OperatorStateBackend createOperatorStateBackend(OperatorStateBackendParameters parameters)
      throws Exception {
    StateSite site = (StateSite) parameters.getEnv();
    site.beforeOpening();
    OperatorStateBackend backend = new HashMapStateBackend().createOperatorStateBackend(parameters);
    site.operatorStateChecks().add(backend);
    return backend;
  }

  @Override
  public <K> InternalTimeServiceManager<K> timersOf(
      CheckpointableKeyedStateBackend<K> backend, TimerSetting setting) throws Exception {
    return ((TracedKeyedBackend<K>) backend).attach(setting);
  }
}
