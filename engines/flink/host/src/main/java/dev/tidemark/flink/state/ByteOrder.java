package dev.tidemark.flink.state;

import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.rows.KeyRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.core.memory.DataOutputSerializer;

/** Compares keys as RocksDB and ForSt do: by their serialized bytes, and never by equals. */
final class ByteOrder<T> implements Comparator<T> {
  private static final int USUAL_KEY_BYTES = 32;

  private final TypeSerializer<T> serializer;
  private final boolean ofRows;
  private final DataOutputSerializer buffer = new DataOutputSerializer(USUAL_KEY_BYTES);

  ByteOrder(TypeSerializer<T> serializer) {
    this.serializer = serializer;
    ofRows = TableInternals.isRowSerializer(serializer);
  }

  /** Whether keys never change, and are equal just if their bytes are: numbers, text, SQL's. */
  static boolean agreesWithEquals(TypeSerializer<?> keys) {
    return TableInternals.owns(keys)
        || (keys.isImmutableType()
            && keys.getClass().getPackageName().equals(LongSerializer.class.getPackageName()));
  }

  @Override
  public int compare(T one, T other) {
    if (serializer instanceof LongSerializer) {
      return Long.compareUnsigned((Long) one, (Long) other);
    }
    if (serializer instanceof StringSerializer
        && one instanceof String a
        && other instanceof String b) {
      return compareTexts(a, b);
    }
    if (ofRows && KeyRows.isOne(one) && KeyRows.isOne(other)) {
      return KeyRows.compare(one, other);
    }
    buffer.clear();
    append(one);
    int between = buffer.length();
    append(other);
    byte[] both = buffer.getSharedBuffer();
    return Arrays.compareUnsigned(both, 0, between, both, between, buffer.length());
  }

  /** Flink writes a string's length plus one, and then each character, as varints. */
  private static int compareTexts(String one, String other) {
    if (one.length() != other.length()) {
      return compareVarints(one.length() + 1, other.length() + 1);
    }
    for (int i = 0; i < one.length(); i++) {
      if (one.charAt(i) != other.charAt(i)) {
        return compareVarints(one.charAt(i), other.charAt(i));
      }
    }
    return 0;
  }

  /** Of two different numbers. The lowest seven bits come first. */
  private static int compareVarints(int one, int other) {
    int order = Integer.compare(firstByte(one), firstByte(other));
    return order != 0 ? order : compareVarints(one >>> 7, other >>> 7);
  }

  private static int firstByte(int varint) {
    return varint < 0x80 ? varint : (varint & 0x7F) | 0x80;
  }

  /** The first eight bytes, filled up with zeros. Keys whose prefixes differ compare as those. */
  long prefixOf(T key) {
    if (prefixIsKey()) {
      return (Long) key;
    }
    buffer.clear();
    append(key);
    long prefix = 0;
    for (int at = 0; at < Long.BYTES; at++) {
      int next = at < buffer.length() ? Byte.toUnsignedInt(buffer.getSharedBuffer()[at]) : 0;
      prefix = prefix << Byte.SIZE | next;
    }
    return prefix;
  }

  boolean prefixIsKey() {
    return serializer instanceof LongSerializer;
  }

  /** A key that the job's later changes do not reach. */
  T copy(T key) {
    return serializer.copy(key);
  }

  byte[] bytesOf(T key) {
    buffer.clear();
    append(key);
    return buffer.getCopyOfBuffer();
  }

  private void append(T key) {
    try {
      serializer.serialize(key, buffer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
