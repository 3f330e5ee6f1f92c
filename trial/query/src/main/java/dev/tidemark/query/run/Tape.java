package dev.tidemark.query.run;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows of one width, as bytes on a shelf, in the order in which they came. */
@SuppressWarnings("EnumOrdinal") // The bytes never outlive a run.
final class Tape {
  private static final int BLOCK_BYTES = 16 << 10;

  private enum Tag {
    NULL,
    LONG,
    INT,
    DOUBLE,
    TRUE,
    FALSE,
    DECIMAL,
    WIDE_DECIMAL,
    TEXT,
    NUMBERED_TEXT,
    ARRAY,
    OBJECT
  }

  private static final Tag[] TAGS = Tag.values();

  private final Shelf shelf;
  private final List<Shelf.Block> blocks = new ArrayList<>();

  /** Values of the rare types, such as opaque fields, stay on the heap. */
  private final List<Object> objects = new ArrayList<>();

  private ByteBuffer open = ByteBuffer.allocate(0);
  private int width;
  private long shelvedBytes;

  Tape(Shelf shelf) {
    this.shelf = shelf;
  }

  void add(@Nullable Object[] row) {
    width = row.length;
    for (Object value : row) {
      write(value);
    }
    if (open.position() >= BLOCK_BYTES) {
      shelvedBytes += open.position();
      blocks.add(shelf.put(open));
    }
  }

  void forEach(RowSink out) {
    blocks.forEach(block -> readAll(shelf.get(block), out));
    readAll(open.duplicate().flip(), out);
  }

  long bytes() {
    return shelvedBytes + open.position();
  }

  /** Reads it for the last time. */
  void drain(RowSink out) {
    for (Shelf.Block block : blocks) {
      ByteBuffer bytes = shelf.get(block);
      shelf.free(block);
      readAll(bytes, out);
    }
    readAll(open.flip(), out);
  }

  private void readAll(ByteBuffer in, RowSink out) {
    while (in.hasRemaining()) {
      out.accept(read(in, width));
    }
  }

  private @Nullable Object[] read(ByteBuffer in, int count) {
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = read(in);
    }
    return values;
  }

  private void write(@Nullable Object value) {
    if (value == null) {
      start(Tag.NULL, 0);
    } else if (value instanceof Long number) {
      start(Tag.LONG, Long.BYTES).putLong(number);
    } else if (value instanceof String text) {
      int number = shelf.texts.numberOf(text);
      if (number == TextNumbers.NONE) {
        write(Tag.TEXT, text);
      } else {
        start(Tag.NUMBERED_TEXT, Integer.BYTES).putInt(number);
      }
    } else if (value instanceof BigDecimal number && number.precision() <= 18) {
      start(Tag.DECIMAL, Long.BYTES + Integer.BYTES)
          .putLong(number.scaleByPowerOfTen(number.scale()).longValue())
          .putInt(number.scale());
    } else if (value instanceof BigDecimal number) {
      write(Tag.WIDE_DECIMAL, number.toString());
    } else if (value instanceof Integer number) {
      start(Tag.INT, Integer.BYTES).putInt(number);
    } else if (value instanceof Double number) {
      start(Tag.DOUBLE, Double.BYTES).putDouble(number);
    } else if (value instanceof Boolean truth) {
      start(truth ? Tag.TRUE : Tag.FALSE, 0);
    } else if (value.getClass() == Object[].class) {
      @Nullable Object[] values = (@Nullable Object[]) value;
      start(Tag.ARRAY, Integer.BYTES).putInt(values.length);
      for (Object each : values) {
        write(each);
      }
    } else {
      start(Tag.OBJECT, Integer.BYTES).putInt(objects.size());
      objects.add(value);
    }
  }

  /** As chars, since a function may have cut a letter in two. */
  private void write(Tag tag, String text) {
    start(tag, Integer.BYTES + Character.BYTES * text.length()).putInt(text.length());
    for (int i = 0; i < text.length(); i++) {
      open.putChar(text.charAt(i));
    }
  }

  private ByteBuffer start(Tag tag, int bytes) {
    if (open.remaining() <= bytes) {
      open = ByteBuffer.allocate((open.capacity() + bytes + 1) * 3 / 2).put(open.flip());
    }
    return open.put((byte) tag.ordinal());
  }

  private @Nullable Object read(ByteBuffer in) {
    return switch (TAGS[in.get()]) {
      case NULL -> null;
      case LONG -> in.getLong();
      case INT -> in.getInt();
      case DOUBLE -> in.getDouble();
      case TRUE -> true;
      case FALSE -> false;
      case DECIMAL -> BigDecimal.valueOf(in.getLong(), in.getInt());
      case WIDE_DECIMAL -> new BigDecimal(text(in));
      case TEXT -> text(in);
      case NUMBERED_TEXT -> shelf.texts.textOf(in.getInt());
      case ARRAY -> read(in, in.getInt());
      case OBJECT -> objects.get(in.getInt());
    };
  }

  private static String text(ByteBuffer in) {
    char[] letters = new char[in.getInt()];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = in.getChar();
    }
    return new String(letters);
  }
}
