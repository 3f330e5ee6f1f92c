package dev.tidemark.flink.script;

import dev.tidemark.flink.bind.FileTable;
import dev.tidemark.spec.sql.Connector;
import dev.tidemark.spec.sql.Lookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;

/**
 * The planner asks a module for each table's connector before it looks in the jars. This one hands
 * on the connectors that a trial can run. Any other source reads JSON from a topic with the table's
 * name, and any other sink is a {@link StandInTable}.
 *
 * @param paths as {@link dev.tidemark.flink.bind.Binding#bindFileTable}
 * @param sinkColumns gets the columns of each sink's records, in SQL
 */
record StandInTables(
    List<Lookup> lookups,
    Function<FileTable, Optional<String>> paths,
    Map<String, String> sinkColumns)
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
    Optional<Lookup> lookup =
        lookups.stream()
            .filter(each -> each.name().equals(table.getObjectIdentifier().getObjectName()))
            .findFirst();
    if (lookup.filter(Lookup::isReplaced).isPresent()) {
      return new StandInLookup(
          lookup.orElseThrow(), (RowType) table.getPhysicalRowDataType().getLogicalType());
    }
    DynamicTableSource source =
        FactoryUtil.createDynamicTableSource(
            null,
            table.getObjectIdentifier(),
            Connector.isKafka(connector(table)) || lookup.isPresent()
                ? table.getCatalogTable()
                : table.getCatalogTable().copy(onKafka(table)),
            table.getEnrichmentOptions(),
            table.getConfiguration(),
            table.getClassLoader(),
            table.isTemporary());
    return Connector.isCdc(connector(table)) ? new CdcStandIn((ScanTableSource) source) : source;
  }

  private static Map<String, String> onKafka(Context table) {
    Map<String, String> options = new TreeMap<>(table.getCatalogTable().getOptions());
    options.keySet().removeIf(key -> !key.startsWith("scan.watermark."));
    options.put("topic", table.getObjectIdentifier().getObjectName());
    options.put("properties.bootstrap.servers", "stand-in:9092");
    options.put("properties.isolation.level", "read_committed");
    options.put("value.format", Connector.isCdc(connector(table)) ? "debezium-json" : "json");
    options.put("connector", "kafka");
    options.put("scan.startup.mode", "earliest-offset");
    return options;
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context table) {
    sinkColumns.put(
        table.getObjectIdentifier().getObjectName(),
        ((RowType) table.getPhysicalRowDataType().getLogicalType())
            .getFields().stream()
                .map(field -> field.asSummaryString().replaceAll(" \\*(ROW|PROC)TIME\\*", ""))
                .collect(Collectors.joining(", ")));
    Optional<String> path =
        TableFiles.canRun(table) ? paths.apply(new TableFiles(table)) : Optional.empty();
    if (path.isEmpty() && !Connector.runsAsSink(connector(table))) {
      return new StandInTable(table, connector(table));
    }
    Map<String, String> options = new TreeMap<>(table.getCatalogTable().getOptions());
    path.ifPresent(simulated -> options.put("path", simulated));
    return FactoryUtil.createDynamicTableSink(
        null,
        table.getObjectIdentifier(),
        path.isEmpty() ? table.getCatalogTable() : table.getCatalogTable().copy(options),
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
