package com.example.generated;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.jspecify.annotations.Nullable;

/** Reads and writes items in plain Avro, with the fields that a schema names. */
final class AvroItems extends AbstractDeserializationSchema<Item> {
  private static final long serialVersionUID = 1;
  private static final GenericData DATA = withDecimals();

  private final String text;
  private transient @Nullable Schema schema;

  private AvroItems(String text) {
    this.text = text;
  }

  static DeserializationSchema<Item> reader(String schema) {
    return new AvroItems(schema);
  }

  static SerializationSchema<Item> writer(String schema) {
    return new AvroItems(schema)::serialize;
  }

  private Schema schema() {
    if (schema == null) {
      schema = new Schema.Parser().parse(text);
    }
    return schema;
  }

  private static GenericData withDecimals() {
    GenericData data = new GenericData();
    data.setFastReaderEnabled(false);
    data.addLogicalTypeConversion(new Conversions.DecimalConversion());
    return data;
  }

  @Override
  public Item deserialize(byte[] bytes) throws IOException {
    GenericRecord record =
        new GenericDatumReader<GenericRecord>(schema(), schema(), DATA)
            .read(null, DecoderFactory.get().binaryDecoder(bytes, null));
    Item item = new Item();
    for (Schema.Field field : schema().getFields()) {
      Object value = record.get(field.pos());
      item.set(field.name(), value instanceof CharSequence ? value.toString() : value);
    }
    return item;
  }

  private byte[] serialize(Item item) {
    GenericRecord record = new GenericData.Record(schema());
    schema().getFields().forEach(field -> record.put(field.pos(), item.get(field.name())));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      new GenericDatumWriter<GenericRecord>(schema(), DATA)
          .write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
