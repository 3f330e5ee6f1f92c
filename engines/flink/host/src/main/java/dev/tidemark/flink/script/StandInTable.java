package dev.tidemark.flink.script;

import dev.tidemark.flink.bind.ReplacedTable;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.formats.json.JsonFormatFactory;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.connector.sink.abilities.SupportsPartitioning;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** A sink that is known only by its schema. The planner is asked for what such a sink asks for. */
final class StandInTable implements DynamicTableSink, SupportsPartitioning {
  private final DynamicTableFactory.Context table;
  private final String connector;
  private final List<String> primaryKey;
  private boolean updates = true;

  StandInTable(DynamicTableFactory.Context table, String connector) {
    this.table = table;
    this.connector = connector;
    primaryKey =
        table
            .getCatalogTable()
            .getResolvedSchema()
            .getPrimaryKey()
            .map(UniqueConstraint::getColumns)
            .orElse(List.of());
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requested) {
    // The planner also asks about changes that the query does not make.
    updates &= !requested.containsOnly(RowKind.INSERT);
    if (connector.equals("print") || requested.containsOnly(RowKind.INSERT)) {
      return requested;
    }
    boolean upserts =
        connector.equals("blackhole") || !(primaryKey.isEmpty() || connector.equals("filesystem"));
    return upserts
        ? ChangelogMode.newBuilder()
            .addContainedKind(RowKind.INSERT)
            .addContainedKind(RowKind.UPDATE_AFTER)
            .addContainedKind(RowKind.DELETE)
            .build()
        : ChangelogMode.insertOnly();
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    DataType type = table.getPhysicalRowDataType();
    RowType row = (RowType) type.getLogicalType();
    Rows rows =
        new Rows(
            new JsonFormatFactory()
                .createEncodingFormat(table, new Configuration())
                .createRuntimeEncoder(context, type),
            IntStream.range(0, row.getFieldCount())
                .mapToObj(at -> RowData.createFieldGetter(row.getTypeAt(at), at))
                .toList());
    return SinkV2Provider.of(
        new ReplacedTable<>(
            table.getObjectIdentifier().getObjectName(),
            connector,
            row.getFieldNames(),
            primaryKey,
            updates,
            rows),
        Configuration.fromMap(table.getCatalogTable().getOptions())
            .get(FactoryUtil.SINK_PARALLELISM));
  }

  /** The planner puts these values into the rows too. */
  @Override
  public void applyStaticPartition(Map<String, String> partition) {}

  /** The planner must not lose what it has told an earlier copy about updates. */
  @Override
  public DynamicTableSink copy() {
    return this;
  }

  @Override
  public String asSummaryString() {
    return connector;
  }

  private record Rows(SerializationSchema<RowData> json, List<RowData.FieldGetter> getters)
      implements ReplacedTable.Rows {
    @Override
    public void open(InitializationContext context) throws Exception {
      json.open(context);
    }

    @Override
    public byte[] serialize(Object row) {
      return json.serialize((RowData) row);
    }

    @Override
    public boolean retracts(Object row) {
      RowKind kind = ((RowData) row).getRowKind();
      return kind == RowKind.DELETE || kind == RowKind.UPDATE_BEFORE;
    }

    @Override
    public @Nullable String text(Object row, int column) {
      Object value = getters.get(column).getFieldOrNull((RowData) row);
      return value instanceof byte[] bytes
          ? HexFormat.of().formatHex(bytes)
          : value == null ? null : value.toString();
    }
  }
}
