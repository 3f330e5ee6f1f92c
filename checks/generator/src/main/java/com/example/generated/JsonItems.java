package com.example.generated;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;

/** Writes some fields of an item as JSON. */
final class JsonItems implements SerializationSchema<Item> {
  private static final long serialVersionUID = 1;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final List<String> fields;

  JsonItems(List<String> fields) {
    this.fields = fields;
  }

  @Override
  public byte[] serialize(Item item) {
    try {
      return MAPPER.writeValueAsBytes(item.fields(fields));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
