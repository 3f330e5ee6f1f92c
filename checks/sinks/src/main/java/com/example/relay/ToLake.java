package com.example.relay;

import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.FlinkSchemaUtil;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.sink.FlinkSink;
import org.apache.iceberg.flink.sink.IcebergSink;

/**
 * Upserts the payments into Iceberg by the column that is named, or writes a changelog of totals.
 */
final class ToLake extends KeyedProcessFunction<String, String, RowData> {
  private static final long serialVersionUID = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final boolean changelog;

  private ToLake(boolean changelog) {
    this.changelog = changelog;
  }

  static void write(DataStream<String> payments, String how) {
    boolean changelog = how.startsWith("changelog");
    var catalog =
        CatalogLoader.hadoop("lake", new Configuration(), Map.of("warehouse", "hdfs://lake"));
    TableLoader table = TableLoader.fromCatalog(catalog, TableIdentifier.of("cards", "relayed"));
    table.open();
    DataStream<RowData> rows =
        payments
            .keyBy(payment -> JSON.readTree(payment).get("card").asText())
            .process(
                new ToLake(changelog),
                InternalTypeInfo.of(FlinkSchemaUtil.convert(table.loadTable().schema())))
            .uid("rows");
    List<String> key = List.of(changelog ? "card" : how);
    if (how.endsWith("v2")) {
      IcebergSink.forRowData(rows).tableLoader(table).equalityFieldColumns(key).append();
    } else {
      FlinkSink.forRowData(rows)
          .tableLoader(table)
          .equalityFieldColumns(key)
          .upsert(!changelog)
          .append();
    }
  }

  @Override
  public void processElement(String text, Context context, Collector<RowData> out)
      throws Exception {
    JsonNode payment = JSON.readTree(text);
    StringData card = StringData.fromString(context.getCurrentKey());
    long cents = payment.get("cents").asLong();
    if (!changelog) {
      out.collect(GenericRowData.of(card, cents, payment.get("id").asLong()));
      return;
    }
    var total = getRuntimeContext().getState(new ValueStateDescriptor<>("total", Long.class));
    Long before = total.value();
    total.update(before == null ? cents : before + cents);
    if (before != null) {
      out.collect(GenericRowData.ofKind(RowKind.UPDATE_BEFORE, card, before));
    }
    out.collect(GenericRowData.of(card, total.value()));
  }
}
