package dev.tidemark.determinism.statics;

import dev.tidemark.determinism.hooks.JdkFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fields of objects, with the values that they had. They are compared at each call on a shared
 * object, so each is read at its offset, in about a nanosecond.
 */
final class Slots {
  private static final MethodHandle REFERENCE = JdkFields.readerAtOffsets("getObject");
  private static final MethodHandle ONE_BYTE = widened("getByte");
  private static final MethodHandle TWO_BYTES = widened("getShort");
  private static final MethodHandle FOUR_BYTES = widened("getInt");
  private static final MethodHandle EIGHT_BYTES = widened("getLong");

  private static final int FIRST_CAPACITY = 8;

  /** Each has a place for each field. */
  private Object[] owners = new Object[FIRST_CAPACITY];

  private long[] offsets = new long[FIRST_CAPACITY];
  private int[] sizes = new int[FIRST_CAPACITY];
  private long[] bits = new long[FIRST_CAPACITY];
  private @Nullable Object[] references = new Object[FIRST_CAPACITY];
  private int count;

  void add(Field field, Object owner) {
    if (count == owners.length) {
      owners = Arrays.copyOf(owners, 2 * count);
      offsets = Arrays.copyOf(offsets, 2 * count);
      sizes = Arrays.copyOf(sizes, 2 * count);
      bits = Arrays.copyOf(bits, 2 * count);
      references = Arrays.copyOf(references, 2 * count);
    }
    owners[count] = owner;
    offsets[count] = JdkFields.offsetOf(field);
    if (field.getType().isPrimitive()) {
      sizes[count] = bytesOf(field.getType());
      bits[count] = bitsAt(owner, offsets[count], sizes[count]);
    } else {
      references[count] = referenceAt(owner, offsets[count]);
    }
    count++;
  }

  @SuppressWarnings("ReferenceEquality") // A setter puts in another object, perhaps an equal one.
  boolean areAsTheyWere() {
    for (int at = 0; at < count; at++) {
      if (sizes[at] == 0
          ? referenceAt(owners[at], offsets[at]) != references[at]
          : bitsAt(owners[at], offsets[at], sizes[at]) != bits[at]) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Object referenceAt(Object owner, long offset) {
    try {
      return (Object) REFERENCE.invokeExact(owner, offset);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("A field cannot be read", e);
    }
  }

  private static long bitsAt(Object owner, long offset, int bytes) {
    try {
      return switch (bytes) {
        case Byte.BYTES -> (long) ONE_BYTE.invokeExact(owner, offset);
        case Short.BYTES -> (long) TWO_BYTES.invokeExact(owner, offset);
        case Integer.BYTES -> (long) FOUR_BYTES.invokeExact(owner, offset);
        default -> (long) EIGHT_BYTES.invokeExact(owner, offset);
      };
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("A field cannot be read", e);
    }
  }

  private static int bytesOf(Class<?> primitive) {
    return switch (primitive.getName()) {
      case "boolean", "byte" -> Byte.BYTES;
      case "char", "short" -> Short.BYTES;
      case "int", "float" -> Integer.BYTES;
      default -> Long.BYTES;
    };
  }

  private static MethodHandle widened(String getter) {
    return JdkFields.readerAtOffsets(getter)
        .asType(MethodType.methodType(long.class, Object.class, long.class));
  }
}
