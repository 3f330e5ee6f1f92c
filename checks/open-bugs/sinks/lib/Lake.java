import java.util.*;
import org.apache.flink.api.common.state.*;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.table.data.*;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.*;
import org.apache.iceberg.flink.sink.FlinkSink;

/**
 * Keeps each card's running total in the table (card, id, cents), or with "by-id" and "appends"
 * copies the payments.
 */
public final class Lake extends KeyedProcessFunction<String, String, RowData> {
  String variant;

  static String field(String row, String name) {
    return row.substring(row.indexOf("\"" + name + "\":") + name.length() + 3)
        .split("[,}]")[0]
        .replace("\"", "");
  }

  public void processElement(String payment, Context context, Collector<RowData> out)
      throws Exception {
    StringData card = StringData.fromString(context.getCurrentKey());
    long cents = Long.parseLong(field(payment, "cents"));
    if (variant.equals("by-id") || variant.equals("appends")) {
      out.collect(GenericRowData.of(card, Long.parseLong(field(payment, "id")), cents));
      return;
    }
    ValueState<Long> total =
        getRuntimeContext().getState(new ValueStateDescriptor<>("total", Long.class));
    Long before = total.value();
    total.update(cents + (before == null ? 0 : before));
    if (variant.equals("changelog") && before != null) {
      out.collect(GenericRowData.ofKind(RowKind.UPDATE_BEFORE, card, before));
      out.collect(GenericRowData.ofKind(RowKind.UPDATE_AFTER, card, total.value()));
    } else {
      out.collect(GenericRowData.of(card, total.value()));
    }
  }

  static void define(DataStream<String> payments, TableLoader table, String variant) {
    Lake rows = new Lake();
    rows.variant = variant;
    table.open();
    FlinkSink.forRowData(
            payments
                .keyBy(row -> field(row, "card"))
                .process(
                    rows, InternalTypeInfo.of(FlinkSchemaUtil.convert(table.loadTable().schema())))
                .uid("rows"))
        .tableLoader(table)
        .equalityFieldColumns(
            variant.equals("appends")
                ? List.of()
                : List.of(variant.equals("by-id") ? "id" : "card"))
        .upsert(variant.equals("upsert") || variant.equals("by-id"))
        .uidPrefix("copies")
        .append();
  }

  public static void main(String[] arguments) throws Exception {
    var payments = In.payments();
    var catalog =
        CatalogLoader.hadoop("lake", new Configuration(), Map.of("warehouse", "file:///lake"));
    define(
        payments,
        TableLoader.fromCatalog(catalog, TableIdentifier.of("cards", "copies")),
        arguments[0]);
    payments.getExecutionEnvironment().execute();
  }
}
