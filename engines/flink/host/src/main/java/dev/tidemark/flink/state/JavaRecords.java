package dev.tidemark.flink.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.typeutils.runtime.PojoSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the Java records that Flink writes field by field, at any depth of a type. No graph shows
 * the types of state, so a trial notes them as the job opens each.
 */
public final class JavaRecords {
  private boolean inState;

  public void stateOpened(TypeSerializer<?> serializer) {
    inState = inState || areIn(serializer);
  }

  public boolean areInState() {
    return inState;
  }

  public static boolean areIn(@Nullable TypeSerializer<?> serializer) {
    return areIn(serializer, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  private static boolean areIn(@Nullable Object part, Set<Object> seen) {
    if (part instanceof TypeSerializer<?>[] several) {
      return Arrays.stream(several).anyMatch(each -> areIn(each, seen));
    }
    if (!(part instanceof TypeSerializer<?>) || !seen.add(part)) {
      return false;
    }
    List<Object> fields = SerializerParts.fieldsOf(part);
    return (part instanceof PojoSerializer<?> && fields.stream().anyMatch(JavaRecords::isRecord))
        || fields.stream().anyMatch(field -> areIn(field, seen));
  }

  private static boolean isRecord(Object field) {
    return field instanceof Class<?> type && type.isRecord();
  }
}
