package dev.tidemark.flink.async;

import dev.tidemark.flink.internals.OverlappingCalls;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.flink.api.common.state.v2.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.v2.ReducingStateDescriptor;
import org.apache.flink.api.common.state.v2.State;
import org.apache.flink.api.common.state.v2.StateDescriptor;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.core.asyncprocessing.InternalAsyncFuture;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.asyncprocessing.StateExecutor;
import org.apache.flink.runtime.asyncprocessing.StateRequestHandler;
import org.apache.flink.runtime.asyncprocessing.StateRequestType;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.internal.InternalKvState;
import org.apache.flink.runtime.state.v2.AbstractAggregatingState;
import org.apache.flink.runtime.state.v2.AbstractListState;
import org.apache.flink.runtime.state.v2.AbstractMapState;
import org.apache.flink.runtime.state.v2.AbstractReducingState;
import org.apache.flink.runtime.state.v2.AbstractValueState;
import org.apache.flink.runtime.state.v2.StateDescriptorUtils;
import org.apache.flink.runtime.state.v2.adaptor.AsyncKeyedStateBackendAdaptor;
import org.apache.flink.runtime.state.v2.internal.InternalKeyedState;
import org.apache.flink.runtime.state.v2.internal.InternalPartitionedState;
import org.jspecify.annotations.Nullable;

/**
 * Gives Flink's own controller of asynchronous state a backend without threads. Requests wait until
 * a seeded moment, so the calls for different keys overlap, and a call's own requests race.
 */
@SuppressWarnings({"unchecked", "rawtypes"})
public final class AsyncBackend<K> extends AsyncKeyedStateBackendAdaptor<K>
    implements StateRequestHandler {
  /** A request is followed by so many others, on average, before all are answered. */
  private static final int USUAL_BATCH = 6;

  static final Object NO_KEY = VoidNamespace.INSTANCE;

  final OverlappingCalls calls;
  final SplittableRandom dice;

  private final Requests requests = new Requests(this);
  private final Map<String, State> states = new HashMap<>();
  private @Nullable StateExecutionController<K> controller;

  public AsyncBackend(CheckpointableKeyedStateBackend<K> backend) {
    super(backend);
    calls = ((OverlappingCalls.Source) backend).overlap();
    dice = new SplittableRandom(calls.seed());
  }

  StateExecutionController<K> controller() {
    return Objects.requireNonNull(controller);
  }

  @Override
  public void setup(StateRequestHandler handler) {
    controller = (StateExecutionController<K>) handler;
    calls.finishWith(() -> drainTo(0));
  }

  /** Ends all calls, but for so many that only hold a watermark back. */
  void drainTo(int left) {
    controller().drainInflightRecords(left);
    controller().setCurrentContext(null);
    calls.allHaveEnded();
  }

  @Override
  public StateExecutor createStateExecutor() {
    return requests;
  }

  @Override
  public void switchContext(@Nullable RecordContext<K> context) {
    if (context == null
        || NO_KEY.equals(context.getKey())
        || (context.getExtra() != null && context.getReferenceCount() == 0)) {
      calls.leave();
    } else if (context.getExtra() instanceof Runnable resume) {
      calls.visit(context.getKey());
      resume.run();
    } else {
      // A call that an operator begins by itself has a bare object for its record.
      if (context.getRecord().getClass() != Object.class) {
        calls.recordArrives(context.getKey());
      }
      calls.makeRoom();
      getKeyedStateBackend().setCurrentKey(context.getKey());
      context.setExtra(calls.keep());
    }
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <N, S extends InternalKeyedState, V> S createStateInternal(
      N usualNamespace, TypeSerializer<N> namespaces, StateDescriptor<V> descriptor)
      throws Exception {
    if (!calls.defers()) {
      return super.createStateInternal(usualNamespace, namespaces, descriptor);
    }
    State state = states.get(descriptor.getStateId());
    if (state == null) {
      var ordinary = StateDescriptorUtils.transformFromV2ToV1(descriptor);
      // Flink's conversion drops the time to live, so only ForSt, which needs none, applies it.
      if (descriptor.getTtlConfig().isEnabled()) {
        ordinary.enableTimeToLive(descriptor.getTtlConfig());
      }
      InternalKvState stored =
          (InternalKvState)
              getKeyedStateBackend().getPartitionedState(usualNamespace, namespaces, ordinary);
      state = newState(descriptor, stored);
      states.put(descriptor.getStateId(), state);
      requests.serve(state, stored, usualNamespace);
    }
    return (S) state;
  }

  private State newState(StateDescriptor descriptor, InternalKvState stored) {
    TypeSerializer values = stored.getValueSerializer();
    return switch (descriptor.getType()) {
      case VALUE -> new AbstractValueState<>(this, values);
      case MAP -> new AbstractMapState<>(this, values);
      case REDUCING ->
          new AbstractReducingState<K, Object, Object>(
              this, ((ReducingStateDescriptor) descriptor).getReduceFunction(), values) {
            /** The wrapper that ForSt gives a state with a time to live overwrites here. */
            @Override
            public StateFuture<Void> asyncAdd(Object value) {
              return descriptor.getTtlConfig().isEnabled()
                  ? asyncUpdateInternal(value)
                  : super.asyncAdd(value);
            }
          };
      case AGGREGATING ->
          new AbstractAggregatingState<>(
              this, ((AggregatingStateDescriptor) descriptor).getAggregateFunction(), values);
      case LIST ->
          new AbstractListState<K, Object, Object>(this, values) {
            @Override
            public StateFuture<Void> asyncMergeNamespaces(
                Object target, Collection<Object> sources) {
              return this.handleRequest(
                  StateRequestType.CUSTOMIZED, Tuple2.of(target, List.copyOf(sources)));
            }

            @Override
            public void mergeNamespaces(Object target, Collection<Object> sources) {
              this.handleRequestSync(StateRequestType.CUSTOMIZED, Tuple2.of(target, sources));
            }
          };
    };
  }

  @Override
  public <I, O> InternalAsyncFuture<O> handleRequest(
      @Nullable State state, StateRequestType type, @Nullable I payload) {
    InternalAsyncFuture<O> answer = controller().handleRequest(state, type, payload);
    if (dice.nextInt(USUAL_BATCH) == 0) {
      controller().triggerIfNeeded(true);
    }
    return answer;
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <I, O> O handleRequestSync(State state, StateRequestType type, @Nullable I payload) {
    return controller().handleRequestSync(state, type, payload);
  }

  @Override
  public <N> void setCurrentNamespaceForState(InternalPartitionedState<N> state, N namespace) {
    controller().setCurrentNamespaceForState(state, namespace);
  }
}
