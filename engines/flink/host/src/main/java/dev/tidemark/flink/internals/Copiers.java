package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.api.java.typeutils.runtime.PojoSerializer;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.runtime.state.ttl.TtlStateFactory.TtlSerializer;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator.BufferEntry;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator.BufferEntrySerializer;
import org.apache.flink.util.CollectionUtil;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copies that Flink's serializers would. Flink's own find a POJO's or a tuple's
 * constructor, and check their right to call it, for each value, which was a tenth of a trial.
 */
public final class Copiers {
  /** Flink's serializer hands such a value back too, but its cast reads the object. */
  static final Copier SHARED = value -> value;

  private Copiers() {}

  /** Does what the serializer's {@code copy} does. */
  @SuppressWarnings("unchecked")
  public static Copier of(TypeSerializer<?> serializer) {
    TypeSerializer<Object> flinks = (TypeSerializer<Object>) serializer;
    if (serializer instanceof PojoSerializer<?>) {
      return FieldCopiers.ofPojos(flinks);
    }
    if (TableInternals.isRowSerializer(serializer)) {
      return RowCopies.of(serializer);
    }
    if (AvroCopier.suits(serializer)) {
      return new AvroCopier(flinks);
    }
    if (serializer.getClass() == TupleSerializer.class) {
      return FieldCopiers.ofTuples(flinks);
    }
    if (serializer instanceof ListSerializer<?> lists) {
      return ofLists(of(lists.getElementSerializer()));
    }
    if (serializer instanceof MapSerializer<?, ?> maps) {
      return ofMaps(of(maps.getKeySerializer()), of(maps.getValueSerializer()));
    }
    if (serializer.getClass() == BufferEntrySerializer.class) {
      return ofJoinEntries(of(get(serializer, "elementSerializer")));
    }
    if (serializer.getClass() == TtlSerializer.class && !serializer.isImmutableType()) {
      TypeSerializer<?>[] timeAndValue = get(serializer, "fieldSerializers");
      return ofExpiring(of(timeAndValue[1]));
    }
    return flinks::copy;
  }

  // Here and below, Flink's throws too when the value is null.
  private static Copier ofLists(Copier elements) {
    return from -> {
      ArrayList<@Nullable Object> to = new ArrayList<>((List<?>) requireNonNull(from));
      elements.copyEach(to);
      return to;
    };
  }

  /** The order of a hash map's entries depends on its capacity, so that is Flink's too. */
  private static Copier ofMaps(Copier keys, Copier values) {
    return from -> {
      Map<?, ?> map = (Map<?, ?>) requireNonNull(from);
      Map<@Nullable Object, @Nullable Object> to =
          CollectionUtil.newHashMapWithExpectedSize(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        Object key = keys.copy(entry.getKey());
        to.put(key, entry.getValue() == null ? null : values.copy(entry.getValue()));
      }
      return to;
    };
  }

  /** Flink's copy shares the record, which a backend that keeps bytes does not. */
  private static Copier ofJoinEntries(Copier elements) {
    return from -> {
      BufferEntry<?> entry = (BufferEntry<?>) requireNonNull(from);
      return new BufferEntry<>(elements.copy(entry.getElement()), entry.hasBeenJoined());
    };
  }

  private static Copier ofExpiring(Copier values) {
    return from -> {
      TtlValue<?> timed = (TtlValue<?>) requireNonNull(from);
      return new TtlValue<>(values.copy(timed.getUserValue()), timed.getLastAccessTimestamp());
    };
  }

  static Object newInstance(Constructor<?> constructor, Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot instantiate " + constructor.getDeclaringClass(), e);
    }
  }
}
