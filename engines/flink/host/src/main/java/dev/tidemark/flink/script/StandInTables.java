package dev.tidemark.flink.script;

import dev.tidemark.spec.sql.Connector;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;

/**
 * The planner asks a module for each table's connector before it looks in the jars. This one hands
 * on the connectors that a trial can run. Any other source reads JSON from a topic with the table's
 * name, and any other sink is a {@link StandInTable}.
 */
final class StandInTables
    implements org.apache.flink.table.module.Module,
        DynamicTableSourceFactory,
        DynamicTableSinkFactory {
  @Override
  public Optional<DynamicTableSourceFactory> getTableSourceFactory() {
    return Optional.of(this);
  }

  @Override
  public Optional<DynamicTableSinkFactory> getTableSinkFactory() {
    return Optional.of(this);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context table) {
    return FactoryUtil.createDynamicTableSource(
        null,
        table.getObjectIdentifier(),
        Connector.isKafka(connector(table))
            ? table.getCatalogTable()
            : table.getCatalogTable().copy(onKafka(table)),
        table.getEnrichmentOptions(),
        table.getConfiguration(),
        table.getClassLoader(),
        table.isTemporary());
  }

  private static Map<String, String> onKafka(Context table) {
    Map<String, String> options = new TreeMap<>(table.getCatalogTable().getOptions());
    options.keySet().removeIf(key -> !key.startsWith("scan.watermark."));
    options.put("topic", table.getObjectIdentifier().getObjectName());
    options.put("properties.bootstrap.servers", "stand-in:9092");
    options.put("properties.isolation.level", "read_committed");
    options.put("value.format", "json");
    options.putAll(
        Connector.readsChanges(connector(table))
            ? Map.of("connector", "upsert-kafka", "key.format", "json")
            : Map.of("connector", "kafka", "scan.startup.mode", "earliest-offset"));
    return options;
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context table) {
    if (!Connector.runsAsSink(connector(table))) {
      return new StandInTable(table, connector(table));
    }
    return FactoryUtil.createDynamicTableSink(
        null,
        table.getObjectIdentifier(),
        table.getCatalogTable(),
        table.getEnrichmentOptions(),
        table.getConfiguration(),
        table.getClassLoader(),
        table.isTemporary());
  }

  private static String connector(Context table) {
    return table.getCatalogTable().getOptions().getOrDefault("connector", "");
  }

  @Override
  public String factoryIdentifier() {
    return "tidemark";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }
}
