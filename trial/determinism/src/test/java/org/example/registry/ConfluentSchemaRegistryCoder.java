package org.example.registry;

import java.util.List;
import java.util.function.Function;

/** Has the name of Flink's coder. It reads and writes some records, and gives what was asked. */
public final class ConfluentSchemaRegistryCoder implements Function<Boolean, List<String>> {
  @Override
  public List<String> apply(Boolean cached) {
    SchemaRegistryClient client =
        cached ? new CachedSchemaRegistryClient() : new SchemaRegistryClient();
    for (int id : List.of(0, 0, 2, 2, 0)) {
      if (client.register("subject", client.getById(id)) != id) {
        throw new AssertionError("another schema than " + id);
      }
    }
    return client.asked;
  }
}
