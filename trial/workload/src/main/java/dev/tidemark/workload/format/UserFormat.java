package dev.tidemark.workload.format;

import dev.tidemark.api.contract.Codec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The format of one topic, as a user's codec has it. */
record UserFormat(Codec codec, String topic) {
  private static final int MAX_RECORD_BYTES = 64 << 10;

  RecordWriter writer(String version, List<Source> sources) {
    return new RecordWriter() {
      @Override
      public int maxLength() {
        return MAX_RECORD_BYTES;
      }

      @Override
      public int write(long[] values, byte[] into) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        sources.forEach(
            source -> fields.put(source.mapping.column(), source.boxed(values[source.slot])));
        byte[] record = codec.encode(topic, version, fields);
        if (record == null) {
          return NO_VALUE;
        }
        if (record.length > MAX_RECORD_BYTES) {
          throw new IllegalStateException(
              "the codec wrote " + record.length + " bytes; a record has at most 64 KiB");
        }
        System.arraycopy(record, 0, into, 0, record.length);
        return record.length;
      }
    };
  }

  RowReader reader(Row row) {
    return (bytes, offset, length) -> {
      Map<String, @Nullable Object> fields;
      try {
        fields = codec.decode(topic, Arrays.copyOfRange(bytes, offset, offset + length));
      } catch (RuntimeException e) {
        return row.fail("the codec threw " + e);
      }
      return row.setAll(fields);
    };
  }
}
