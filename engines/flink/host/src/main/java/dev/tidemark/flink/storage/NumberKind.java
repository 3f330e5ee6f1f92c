package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.KeyedInternals;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.BooleanSerializer;
import org.apache.flink.api.common.typeutils.base.DoubleSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.runtime.state.ttl.TtlStateFactory.TtlSerializer;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.jspecify.annotations.Nullable;

/**
 * The values that a slot holds as bits, with no object. Only those of Flink's own serializers
 * qualify, since the bits pass through a checkpoint without being serialized.
 */
final class NumberKind {
  static final int NONE = 0;
  static final int LONG = 1;
  private static final int INT = 2;
  private static final int DOUBLE = 3;
  private static final int BOOLEAN = 4;
  private static final int TYPE = 7;

  /** Beside a type: the state has a time to live, so the value has the time of its last use. */
  static final int EXPIRES = 8;

  /** Beside a type: the value stands for a record that has had its row. */
  static final int MARKED = 16;

  static final int BITS = 5;

  private NumberKind() {}

  static int writtenBy(TypeSerializer<?> serializer) {
    if (serializer instanceof TtlSerializer<?> timed) {
      return expiring(writtenBy(KeyedInternals.valuesOf(timed)));
    } else if (serializer instanceof LongSerializer) {
      return LONG;
    } else if (serializer instanceof IntSerializer) {
      return INT;
    } else if (serializer instanceof DoubleSerializer) {
      return DOUBLE;
    }
    return serializer instanceof BooleanSerializer ? BOOLEAN : NONE;
  }

  static int of(@Nullable Object value) {
    if (value instanceof Long) {
      return LONG;
    } else if (value instanceof Integer) {
      return INT;
    } else if (value instanceof Double) {
      return DOUBLE;
    } else if (value instanceof Boolean) {
      return BOOLEAN;
    }
    return value instanceof TtlValue<?> timed ? expiring(of(timed.getUserValue())) : NONE;
  }

  private static int expiring(int kind) {
    return kind == NONE ? NONE : kind | EXPIRES;
  }

  /** Of the job's own value. */
  static long bits(int kind, Object number) {
    return switch (kind & TYPE) {
      case LONG -> (Long) number;
      case INT -> (long) (Integer) number;
      case DOUBLE -> Double.doubleToLongBits((Double) number);
      default -> (Boolean) number ? 1 : 0;
    };
  }

  static Object box(int kind, long bits) {
    return switch (kind & TYPE) {
      case LONG -> (Object) bits;
      case INT -> (Object) (int) bits;
      case DOUBLE -> (Object) Double.longBitsToDouble(bits);
      default -> (Object) (bits != 0);
    };
  }
}
