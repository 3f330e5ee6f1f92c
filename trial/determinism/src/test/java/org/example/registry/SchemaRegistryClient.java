package org.example.registry;

import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;

/** Has the name and the two methods of Confluent's client, and notes what it is asked. */
public class SchemaRegistryClient {
  public final List<String> asked = new ArrayList<>();

  public Schema getById(int id) {
    asked.add("schema " + id);
    return Schema.createFixed("f", null, null, id);
  }

  public int register(String subject, Schema schema) {
    asked.add("id " + schema.getFixedSize());
    return schema.getFixedSize();
  }
}
