package dev.tidemark.workload.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.AvroTypeException;
import org.jspecify.annotations.Nullable;

/** Reads Confluent's frame, a zero and a schema's id, and then the row as a consumer gets it. */
final class FramedReader implements RowReader {
  private final Registry registry;
  private final Row row;
  private final ContractSchema contract;
  private final Map<Integer, RowReader> readers = new HashMap<>();
  private int lastId;
  private @Nullable RowReader last;

  FramedReader(Registry registry, Row row, ContractSchema contract) {
    this.contract = contract;
    this.registry = registry;
    this.row = row;
  }

  @Override
  public boolean read(byte[] bytes, int offset, int length) {
    if (length < AvroWriter.FRAME_BYTES || bytes[offset] != 0) {
      return row.fail("it does not start with Confluent's frame: a zero byte and a schema's id");
    }
    int id = (int) Varints.BIG_INT.get(bytes, offset + 1);
    if (id != lastId || last == null) {
      if (registry.schema(id).isEmpty()) {
        return row.fail("it is framed with the id " + id + ", which no schema has");
      }
      last = readers.computeIfAbsent(id, this::readerOf);
      lastId = id;
    }
    return last.read(bytes, offset + AvroWriter.FRAME_BYTES, length - AvroWriter.FRAME_BYTES);
  }

  private RowReader readerOf(int id) {
    ContractSchema.Reading reading = contract.readingOf(id, registry);
    String objection = reading.objection();
    if (objection != null) {
      return (bytes, offset, length) -> row.fail(objection);
    }
    AvroReader reader = new AvroReader(reading.columns(), row);
    AvroResolver resolver = reading.resolver();
    if (resolver == null) {
      return reader;
    }
    return (bytes, offset, length) -> {
      try {
        byte[] resolved = resolver.resolve(Arrays.copyOfRange(bytes, offset, offset + length), 0);
        return reader.read(resolved, 0, resolved.length);
      } catch (AvroTypeException refused) {
        return row.fail(String.valueOf(refused.getMessage()));
      } catch (IOException
          | AvroRuntimeException
          | IndexOutOfBoundsException
          | NumberFormatException
          | UnsupportedOperationException damaged) {
        return row.fail("it is no record of the schema that it is framed with");
      }
    };
  }
}
