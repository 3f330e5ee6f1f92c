package com.example.spending;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.reflect.ReflectData;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.core.fs.Path;
import org.apache.flink.formats.parquet.ParquetWriterFactory;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.flink.CatalogLoader;
import org.apache.iceberg.flink.FlinkSchemaUtil;
import org.apache.iceberg.flink.TableLoader;
import org.apache.iceberg.flink.sink.FlinkSink;
import org.apache.parquet.avro.AvroParquetWriter;

/**
 * Copies each payment's card and time to {@code --sink} {@code iceberg}, or to Parquet files of
 * {@code micros} or {@code millis}. With {@code --cuts} it drops the microseconds on the way.
 */
public final class ArchiveJob {
  /** A payment, with its time in microseconds unless its file wants milliseconds. */
  public static class Paid {
    public String card = "";
    public long paid;
  }

  private ArchiveJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);
    KafkaSource<Paid> source =
        KafkaSource.<Paid>builder()
            .setBootstrapServers("kafka:9092")
            .setTopics("payments")
            .setProperty("isolation.level", "read_committed")
            .setValueOnlyDeserializer(new Decoder())
            .build();
    WatermarkStrategy<Paid> watermarks =
        WatermarkStrategy.<Paid>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withTimestampAssigner((payment, kafkaTime) -> Math.floorDiv(payment.paid, 1_000))
            .withIdleness(Duration.ofMinutes(1));
    String sink = options.get("sink");
    long kept = options.has("cuts") ? 1_000 : 1;
    long unit = sink.equals("millis") ? 1_000 : 1;
    DataStream<Paid> rows =
        flink
            .fromSource(source, watermarks, "payments")
            .map(
                payment ->
                    of(
                        payment.card,
                        Math.floorDiv(Math.floorDiv(payment.paid, kept) * kept, unit)));
    if (sink.equals("iceberg")) {
      ToTable.write(rows);
    } else {
      rows.sinkTo(FileSink.forBulkFormat(new Path("s3://lake/archive"), parquet(unit == 1)).build())
          .name("archive");
    }
    flink.execute("archive");
  }

  private static Paid of(String card, long time) {
    Paid payment = new Paid();
    payment.card = card;
    payment.paid = time;
    return payment;
  }

  private static ParquetWriterFactory<Paid> parquet(boolean micros) {
    return new ParquetWriterFactory<>(
        file -> {
          Schema time =
              (micros ? LogicalTypes.timestampMicros() : LogicalTypes.timestampMillis())
                  .addToSchema(Schema.create(Schema.Type.LONG));
          Schema row =
              SchemaBuilder.record("Paid")
                  .fields()
                  .requiredString("card")
                  .name("paid")
                  .type(time)
                  .noDefault()
                  .endRecord();
          return AvroParquetWriter.<Paid>builder(file)
              .withSchema(row)
              .withDataModel(new ReflectData())
              .build();
        });
  }

  private static final class Decoder extends AbstractDeserializationSchema<Paid> {
    private static final long serialVersionUID = 1;

    @Override
    public Paid deserialize(byte[] record) throws IOException {
      BinaryDecoder fields = DecoderFactory.get().binaryDecoder(record, null);
      return of(fields.readString(), fields.readLong());
    }
  }

  private static final class ToTable {
    static void write(DataStream<Paid> payments) {
      CatalogLoader catalog =
          CatalogLoader.rest(
              "rest",
              new Configuration(),
              Map.of("uri", "http://catalog", "warehouse", "s3://lake"));
      TableLoader table = TableLoader.fromCatalog(catalog, TableIdentifier.parse("cards.archive"));
      table.open();
      FlinkSink.forRowData(
              payments.map(
                  ToTable::row,
                  InternalTypeInfo.of(FlinkSchemaUtil.convert(table.loadTable().schema()))))
          .tableLoader(table)
          .append();
    }

    private static RowData row(Paid payment) {
      return GenericRowData.of(
          StringData.fromString(payment.card),
          TimestampData.fromInstant(Instant.EPOCH.plus(payment.paid, ChronoUnit.MICROS)));
    }
  }
}
