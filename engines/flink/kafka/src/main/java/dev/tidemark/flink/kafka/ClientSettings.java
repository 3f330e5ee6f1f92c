package dev.tidemark.flink.kafka;

import java.lang.reflect.InvocationTargetException;
import java.util.HashMap;
import java.util.Map;

/** Has the job's own Kafka client parse its settings. */
public final class ClientSettings {
  private ClientSettings() {}

  /**
   * Returns them with their defaults, or throws Kafka's {@code ConfigException}. It leaves out what
   * only the job's cluster can resolve: the classes of plug-ins, and the values of config
   * providers.
   *
   * @param config Kafka's {@code ProducerConfig} or {@code ConsumerConfig}
   */
  public static Map<?, ?> parse(Class<?> config, Map<?, ?> settings) {
    Map<Object, Object> plain = new HashMap<>(settings);
    plain.keySet().removeIf(name -> name.toString().endsWith(".class"));
    // Flink's builder writes this one itself, and in a Turkish locale misspells it for every job.
    plain.remove("auto.offset.reset");
    plain.values().removeIf(value -> String.valueOf(value).contains("${"));
    for (String part : new String[] {"key.", "value."}) {
      plain.put(part + "serializer", Object.class);
      plain.put(part + "deserializer", Object.class);
    }
    try {
      Object definition = config.getMethod("configDef").invoke(null);
      return (Map<?, ?>)
          definition.getClass().getMethod("parse", Map.class).invoke(definition, plain);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RuntimeException refusal) {
        throw refusal;
      }
      throw KafkaSources.unsupportedVersion(e);
    } catch (ReflectiveOperationException e) {
      throw KafkaSources.unsupportedVersion(e);
    }
  }
}
