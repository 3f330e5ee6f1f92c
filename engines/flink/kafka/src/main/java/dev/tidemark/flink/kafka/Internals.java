package dev.tidemark.flink.kafka;

import dev.tidemark.flink.bind.Site;
import dev.tidemark.flink.kafka.standin.Parts;
import dev.tidemark.sim.spi.EngineFailure;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;

/** Reads the private fields of a connector that is in the job's jar, in a version of its own. */
public final class Internals {
  /** What flink-sql-connector-kafka puts before the names of Kafka's classes. */
  private static final String RELOCATION = "org.apache.flink.kafka.shaded.";

  private Internals() {}

  /** Empty if the field is null or this version has none. */
  static Optional<Object> find(Object owner, String name) {
    return Parts.field(owner, name);
  }

  static Object get(Object owner, String name) {
    return find(owner, name)
        .orElseThrow(
            () ->
                new EngineFailure(
                    "%s has no %s. Use a version of flink-connector-kafka from 3.0 to 5.1."
                        .formatted(owner.getClass().getName(), name)));
  }

  public static void set(Object owner, String name, Object value) {
    try {
      FieldUtils.writeField(owner, name, value, true);
    } catch (IllegalAccessException e) {
      throw KafkaSources.unsupportedVersion(e);
    }
  }

  static Optional<Class<?>> findClass(String name, ClassLoader loader) {
    try {
      return Optional.of(Class.forName(name, false, loader));
    } catch (ClassNotFoundException e) {
      return Optional.empty();
    }
  }

  /** A class of Kafka's client, by its name under {@code org.apache.kafka}. */
  static Optional<Class<?>> clientClass(String name, ClassLoader userCode) {
    return findClass(RELOCATION + "org.apache.kafka." + name, userCode)
        .or(() -> findClass("org.apache.kafka." + name, userCode))
        .or(() -> clientsPackage(userCode).flatMap(own -> findClass(own + name, userCode)));
  }

  /** Where the job's build has put the client, as the connector names it. */
  private static Optional<String> clientsPackage(ClassLoader userCode) {
    return findClass(
            "org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema", userCode)
        .stream()
        .flatMap(type -> Stream.of(type.getMethods()))
        .filter(method -> method.getName().equals("serialize"))
        .map(
            method ->
                method.getReturnType().getName().replace("clients.producer.ProducerRecord", ""))
        .findFirst();
  }

  static void requireClient(Site site, ClassLoader userCode) {
    if (clientClass("clients.producer.ProducerRecord", userCode).isEmpty()) {
      site.refuse(
          "has no Kafka client in its jars. Bundle kafka-clients with flink-connector-kafka, or add flink-sql-connector-kafka.");
    }
  }
}
