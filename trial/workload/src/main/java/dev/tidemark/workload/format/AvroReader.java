package dev.tidemark.workload.format;

import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.avro.Column.Encoding;
import dev.tidemark.spec.expression.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads rows in Avro's binary form that were written with one schema. */
final class AvroReader implements RowReader {
  /** Rare, so the usual path pays for no checks of return values. */
  private static final class Malformed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Malformed(String reason) {
      super(reason, null, false, false);
    }
  }

  private record Step(boolean plain, int cell, int scale, Column column) {}

  private final Step[] steps;
  private final Row row;

  private final @Nullable String stranger;
  private byte[] bytes = {};
  private int at;
  private int end;

  AvroReader(List<Column> columns, Row row) {
    this.row = row;

    steps = new Step[columns.size()];
    String unknown = null;
    for (int i = 0; i < steps.length; i++) {
      Column column = columns.get(i);
      int cell = row.cellOf(column.name());
      boolean wide =
          column.encoding() == Encoding.LONG
              || (column.encoding() == Encoding.TIMESTAMP && !row.wholeMillis);
      if (cell == Row.UNKNOWN && column.encoding() != Encoding.RECORD) {
        unknown = column.name();
      }
      steps[i] =
          new Step(
              wide && !column.nullable(),
              cell < 0 ? row.spareCell() : cell,
              column.scale(),
              column);
    }
    stranger = unknown;
  }

  @Override
  public boolean read(byte[] source, int offset, int length) {
    if (stranger != null) {
      return row.failUnknown(stranger);
    }

    // Storing a reference costs a barrier of the collector's, and it is nearly always the same.
    if (bytes != source) {
      bytes = source;
    }
    at = offset;
    end = offset + length;
    int next = 0;
    try {
      for (; next < steps.length; next++) {
        Step step = steps[next];
        if (step.plain) {
          row.setExact(step.cell, varint(), step.scale);
        } else {
          next += readColumn(step.column, step.cell);
        }
      }
    } catch (Malformed e) {
      return row.fail("its field '" + steps[next].column.name() + "' " + e.getMessage());
    }
    return at == end || row.fail("it has " + (end - at) + " bytes after its last field");
  }

  /** Returns how many nested columns to pass over, because their record is null. */
  private int readColumn(Column column, int cell) {
    if (column.nullable() && index(2) != column.branch()) {
      row.set(cell, null);
      return column.nested();
    }
    switch (column.encoding()) {
      case INT ->
          row.setExact(
              cell,
              narrow(varint()) * (column.date() && row.namesWindow(cell) ? Column.DAY_MILLIS : 1),
              0);
      case LONG, TIMESTAMP -> {
        int cut = row.wholeMillis ? column.scale() : 0;
        row.setExact(cell, Math.floorDiv(varint(), Type.powerOfTen(cut)), column.scale() - cut);
      }
      case BOOLEAN -> row.setBoolean(cell, truth());
      case DECIMAL -> readDecimal(column, cell);
      case FLOAT -> {
        float value =
            Float.intBitsToFloat(
                Integer.reverseBytes((int) Varints.BIG_INT.get(bytes, take(Float.BYTES))));
        row.setSingle(cell, value);
      }
      case DOUBLE ->
          row.setFloating(
              cell, Double.longBitsToDouble((long) Varints.WORD.get(bytes, take(Double.BYTES))));
      case STRING -> row.setText(cell, bytes, take(varint()), at);
      case ENUM -> {
        List<String> symbols = column.schema().getEnumSymbols();
        row.set(cell, symbols.get(index(symbols.size())));
      }
      case OPAQUE -> skip(column.schema(), cell);
      case RECORD -> {}
    }
    return 0;
  }

  private long varint() {
    if (at <= bytes.length - Long.BYTES) {
      long word = (long) Varints.WORD.get(bytes, at);
      long stops = ~word & Varints.MORE;
      int after = at + (Long.numberOfTrailingZeros(stops) >>> 3) + 1;
      if (stops != 0 && after <= end) {
        at = after;
        return Varints.decode(word & (stops ^ (stops - 1)));
      }
    }
    return varintByBytes();
  }

  private long varintByBytes() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = bytes[take(1)];
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return Varints.unZigZag(bits);
      }
    }
    throw new Malformed("is an integer of more than 10 bytes");
  }

  private static int narrow(long value) {
    if (value != (int) value) {
      throw new Malformed("is too large for an int");
    }
    return (int) value;
  }

  private int truth() {
    byte value = bytes[take(1)];
    if ((value & ~1) != 0) {
      throw new Malformed("is a boolean that is neither 0 nor 1");
    }
    return value;
  }

  private int index(int count) {
    long index = varint();
    if (index < 0 || index >= count) {
      throw new Malformed("has the index " + index + ", of " + count + " choices");
    }
    return (int) index;
  }

  /** Moves past some bytes, and returns where they start. */
  private int take(long count) {
    if (count < 0 || count > end - at) {
      throw new Malformed("runs past the end of the row");
    }
    at += (int) count;
    return at - (int) count;
  }

  private void readDecimal(Column column, int cell) {
    Schema schema = column.schema();
    int from = take(schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : varint());
    if (from == at) {
      throw new Malformed("is a decimal without digits");
    }
    if (at - from > Long.BYTES) {
      row.set(cell, new BigDecimal(new BigInteger(bytes, from, at - from), column.scale()));
      return;
    }
    long unscaled = bytes[from];
    for (int i = from + 1; i < at; i++) {
      unscaled = unscaled << Byte.SIZE | (bytes[i] & 0xFF);
    }
    row.setExact(cell, unscaled, column.scale());
  }

  private void skip(Schema schema, int cell) {
    ByteArrayInputStream rest = new ByteArrayInputStream(bytes, at, end - at);
    try {
      GenericDatumReader.skip(schema, DecoderFactory.get().directBinaryDecoder(rest, null));
    } catch (IOException
        | AvroRuntimeException
        | IndexOutOfBoundsException
        | UnsupportedOperationException e) {
      throw new Malformed("is not a valid " + schema.getName());
    }
    at = end - rest.available();
    if (cell != row.spareCell()) {
      row.set(cell, "(a value of type " + schema.getName() + ")");
    }
  }
}
