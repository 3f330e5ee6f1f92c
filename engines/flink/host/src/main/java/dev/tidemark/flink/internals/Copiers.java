package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;

import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.api.java.typeutils.runtime.PojoSerializer;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copies that Flink's serializers would. Flink's own find a POJO's or a tuple's
 * constructor, and check their right to call it, for each value, which was a tenth of a trial.
 */
public final class Copiers {
  /** Flink's serializer hands such a value back too, but its cast reads the object. */
  static final Copier SHARED = value -> value;

  private static final Object[] NO_ARGUMENTS = {};

  private Copiers() {}

  /** Does what the serializer's {@code copy} does. */
  @SuppressWarnings("unchecked")
  public static Copier of(TypeSerializer<?> serializer) {
    TypeSerializer<Object> flinks = (TypeSerializer<Object>) serializer;
    if (serializer instanceof PojoSerializer<?>) {
      return byConstructor(get(serializer, "clazz"), flinks, made -> PojoCopier.of(flinks, made));
    }
    if (TableInternals.isRowSerializer(serializer)) {
      return RowCopies.of(serializer);
    }
    if (AvroCopier.suits(serializer)) {
      return new AvroCopier(flinks);
    }
    if (serializer.getClass() == TupleSerializer.class) {
      return byConstructor(get(serializer, "tupleClass"), flinks, made -> ofTuples(flinks, made));
    }
    return serializer instanceof ListSerializer<?> lists
        ? ofLists(of(lists.getElementSerializer()))
        : flinks::copy;
  }

  static Copier byConstructor(
      Class<?> type, TypeSerializer<Object> flinks, Function<Constructor<?>, Copier> copier) {
    if (type.isRecord()) {
      return flinks::copy;
    }
    try {
      Constructor<?> constructor = type.getConstructor();
      constructor.setAccessible(true);
      return copier.apply(constructor);
    } catch (NoSuchMethodException abstractOrHidden) {
      return flinks::copy;
    }
  }

  private static Copier ofTuples(TypeSerializer<Object> flinks, Constructor<?> constructor) {
    TypeSerializer<?>[] serializers = get(flinks, "fieldSerializers");
    Copier[] fields = Arrays.stream(serializers).map(Copiers::of).toArray(Copier[]::new);
    return from -> {
      if (from == null) {
        return null;
      }
      Tuple to = (Tuple) newInstance(constructor);
      for (int i = 0; i < fields.length; i++) {
        to.setField(fields[i].copy(((Tuple) from).getField(i)), i);
      }
      return to;
    };
  }

  @SuppressWarnings("NullAway") // Flink's throws too when the list is null.
  private static Copier ofLists(Copier elements) {
    return from -> {
      List<?> list = (List<?>) from;
      List<@Nullable Object> to = new ArrayList<>(list.size());
      for (Object element : list) {
        to.add(elements.copy(element));
      }
      return to;
    };
  }

  static Object newInstance(Constructor<?> constructor) {
    return newInstance(constructor, NO_ARGUMENTS);
  }

  static Object newInstance(Constructor<?> constructor, Object... arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot instantiate " + constructor.getDeclaringClass(), e);
    }
  }
}
