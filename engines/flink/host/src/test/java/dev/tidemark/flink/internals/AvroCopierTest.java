package dev.tidemark.flink.internals;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.specific.AvroGenerated;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecordBase;
import org.apache.avro.util.ClassSecurityValidator;
import org.apache.avro.util.Utf8;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.formats.avro.typeutils.AvroSerializer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Avro's own deep copy is the model: the same values, the same refusals, and nothing shared. */
public class AvroCopierTest {
  private static final Schema SCHEMA =
      new Schema.Parser()
          .parse(
              """
              {"type": "record", "name": "Trade", "namespace": "dev.tidemark.flink.internals.AvroCopierTest", "fields": [
                {"name": "name", "type": ["null", "string"]},
                {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 5, "scale": 2}},
                {"name": "time", "type": {"type": "long", "logicalType": "timestamp-millis"}},
                {"name": "sizes", "type": {"type": "array", "items": "long"}}]}
              """);

  /** As Avro's compiler makes it. */
  @AvroGenerated
  public static class Trade extends SpecificRecordBase {
    public static final Schema SCHEMA$ = SCHEMA;
    private static final SpecificData MODEL$ = new SpecificData();
    private static final long serialVersionUID = 1;

    static {
      MODEL$.addLogicalTypeConversion(new Conversions.DecimalConversion());
      MODEL$.addLogicalTypeConversion(new TimeConversions.TimestampMillisConversion());
    }

    private CharSequence name;
    private BigDecimal price;
    private Instant time;
    private List<?> sizes;

    @Override
    public Schema getSchema() {
      return SCHEMA;
    }

    @Override
    public SpecificData getSpecificData() {
      return MODEL$;
    }

    @Override
    public Object get(int field) {
      return new Object[] {name, price, time, sizes}[field];
    }

    @Override
    public void put(int field, Object value) {
      switch (field) {
        case 0 -> name = (CharSequence) value;
        case 1 -> price = (BigDecimal) value;
        case 2 -> time = (Instant) value;
        default -> sizes = (List<?>) value;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("unchecked")
  void aRecordIsCopiedOrRefusedAsByAvro(boolean generic) {
    TypeSerializer<?> typed =
        generic
            ? new AvroSerializer<>(GenericRecord.class, SCHEMA)
            : new AvroSerializer<>(Trade.class);
    TypeSerializer<Object> avros = (TypeSerializer<Object>) typed;
    Copier ours = Copiers.of(avros.duplicate());
    ClassSecurityValidator.setGlobal(Trade.class::equals);
    Random random = new Random(1);
    int copied = 0;
    for (int i = 0; i < 2_000; i++) {
      IndexedRecord from = generic ? new GenericData.Record(SCHEMA) : new Trade();
      BigDecimal price = BigDecimal.valueOf(random.nextInt(-20_000, 120_000), random.nextInt(1, 4));
      Instant time = Instant.ofEpochSecond(random.nextInt(), random.nextInt(4) * 500_000L);
      from.put(0, random.nextBoolean() ? "a" + i : new Utf8("b" + i));
      from.put(1, generic ? ByteBuffer.wrap(price.unscaledValue().toByteArray()) : price);
      from.put(2, generic && i % 9 > 0 ? (Object) time.toEpochMilli() : time);
      from.put(3, new ArrayList<>(List.of((long) i)));
      if (random.nextBoolean()) {
        from.put(random.nextInt(4), null);
      }
      List<String> expected = outcome(avros::copy, from);
      assertThat(outcome(ours, from)).isEqualTo(expected);
      copied += expected.size() > 1 ? 1 : 0;
    }
    assertThat(copied).isGreaterThan(500);
  }

  private static List<String> outcome(Copier copier, IndexedRecord from) {
    IndexedRecord to;
    try {
      to = (IndexedRecord) copier.copy(from);
    } catch (RuntimeException refusal) {
      return List.of(refusal.getClass().getName());
    }
    assertThat(to).isNotSameAs(from).hasSameClassAs(from);
    List<String> values = new ArrayList<>();
    for (int field = 0; field < 4; field++) {
      Object value = to.get(field);
      if (value instanceof Utf8 || value instanceof List || value instanceof ByteBuffer) {
        assertThat(value).isNotSameAs(from.get(field));
      }
      values.add(value == null ? "null" : value.getClass() + GenericData.get().toString(value));
    }
    return values;
  }
}
