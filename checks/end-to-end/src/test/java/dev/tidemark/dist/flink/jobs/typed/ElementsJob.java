package dev.tidemark.dist.flink.jobs.typed;

import java.io.Serializable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.formats.avro.typeutils.GenericRecordAvroTypeInfo;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;

/**
 * Reads Flink's rows or Avro's records from a source that has no schema, and prints each shop's
 * running total as a changelog. The source's own code never runs, so any will do.
 *
 * <p>It has a package of its own, since the corpus compiles the other jobs without flink-avro.
 */
public final class ElementsJob {
  private static final TypeInformation<Row> SALE =
      Types.ROW_NAMED(
          new String[] {"shop", "ts", "paid", "tips"},
          Types.STRING,
          Types.LONG,
          Types.ROW_NAMED(new String[] {"cents"}, Types.LONG),
          Types.LIST(Types.INT));

  private ElementsJob() {}

  public static void main(String[] arguments) throws Exception {
    List<String> options = List.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    if (options.contains("--avro")) {
      Schema schema =
          SchemaBuilder.record("Sale")
              .fields()
              .requiredString("shop")
              .requiredLong("ts")
              .endRecord();
      DataStream<GenericRecord> sales =
          read(flink, new GenericRecordAvroTypeInfo(schema), sale -> (Long) sale.get("ts"));
      sales.keyBy(sale -> sale.get("shop").toString()).print().name("totals");
    } else {
      read(flink, SALE, sale -> sale.<Long>getFieldAs(1))
          .keyBy(sale -> sale.<String>getFieldAs("shop"), Types.STRING)
          .flatMap(new Totals(options.contains("--forgets")))
          .returns(Types.ROW_NAMED(new String[] {"shop", "cents"}, Types.STRING, Types.LONG))
          .print()
          .name("totals");
    }
    flink.execute();
  }

  private interface Clock<T> extends Serializable {
    long of(T element);
  }

  @SuppressWarnings("unchecked")
  private static <T> DataStream<T> read(
      StreamExecutionEnvironment flink, TypeInformation<T> type, Clock<T> clock) {
    WatermarkStrategy<T> watermarks =
        WatermarkStrategy.<T>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withTimestampAssigner((element, unused) -> clock.of(element));
    return (DataStream<T>)
        flink.fromSource(
            new NumberSequenceSource(0, Long.MAX_VALUE),
            (WatermarkStrategy<Long>) watermarks,
            "sales",
            (TypeInformation<Long>) type);
  }

  private static final class Totals extends RichFlatMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;

    private final boolean forgets;
    private final Map<String, Long> inAField = new HashMap<>();

    Totals(boolean forgets) {
      this.forgets = forgets;
    }

    @Override
    public void flatMap(Row sale, Collector<Row> out) throws Exception {
      ValueState<Long> total =
          getRuntimeContext().getState(new ValueStateDescriptor<>("total", Long.class));
      String shop = sale.getFieldAs("shop");
      Long before = forgets ? inAField.get(shop) : total.value();
      long cents =
          sale.<Row>getFieldAs("paid").<Long>getFieldAs("cents")
              + sale.<List<Integer>>getFieldAs("tips").get(0);
      if (before != null) {
        out.collect(Row.ofKind(RowKind.UPDATE_BEFORE, shop, before));
        cents += before;
      }
      RowKind kind = before == null ? RowKind.INSERT : RowKind.UPDATE_AFTER;
      out.collect(Row.ofKind(kind, shop, cents));
      total.update(cents);
      inAField.put(shop, cents);
    }
  }
}
