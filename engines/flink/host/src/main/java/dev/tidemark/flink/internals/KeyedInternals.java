package dev.tidemark.flink.internals;

import java.lang.reflect.Field;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.runtime.state.ttl.TtlStateFactory.TtlSerializer;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.windowing.windows.Window;

/** The private parts of Flink's keyed operators and of their state. */
public final class KeyedInternals {
  private KeyedInternals() {}

  /** The wrapper is given each selector with the number of its input, which is 1 or 2. */
  public static void wrapKeySelectors(
      AbstractStreamOperator<?> operator,
      BiFunction<KeySelector<Object, Object>, Integer, KeySelector<Object, Object>> wrapper) {
    for (int input = 1; input <= 2; input++) {
      KeySelector<Object, Object> selector = Reflection.get(operator, "stateKeySelector" + input);
      if (selector != null) {
        Reflection.set(operator, "stateKeySelector" + input, wrapper.apply(selector, input));
      }
    }
  }

  /** The serializer of the job's own values, in a state with a time to live. */
  public static TypeSerializer<?> valuesOf(TtlSerializer<?> timed) {
    return Reflection.<TypeSerializer<?>[]>get(timed, "fieldSerializers")[1];
  }

  /** For an open window operator: the last time of the window that its trigger was asked about. */
  public static LongSupplier firingWindowOf(AbstractStreamOperator<?> operator) {
    Object context = Reflection.get(operator, "triggerContext");
    Field window = Reflection.field(context.getClass(), "window");
    return () -> Reflection.<Window>read(window, context).maxTimestamp();
  }
}
