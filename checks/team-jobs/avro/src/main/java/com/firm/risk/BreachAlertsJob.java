package com.firm.risk;

import com.firm.risk.avro.Alert;
import com.firm.risk.avro.AlertKind;
import com.firm.risk.avro.Exposure;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.formats.avro.registry.confluent.ConfluentRegistryAvroDeserializationSchema;
import org.apache.flink.formats.avro.registry.confluent.ConfluentRegistryAvroSerializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ParameterTool;
import org.apache.kafka.clients.consumer.OffsetResetStrategy;

/**
 * Reads the exposure job's topic, which has one row for each account and minute, keyed by account
 * and so in order. Raises an alert on the third breached minute in a row, and clears it on the next
 * row that is not breached.
 */
public final class BreachAlertsJob {
  public static void main(String[] args) throws Exception {
    ParameterTool p = ParameterTool.fromArgs(args);
    StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    env.enableCheckpointing(30_000);
    KafkaSource<Exposure> source =
        KafkaSource.<Exposure>builder()
            .setBootstrapServers(p.getRequired("brokers"))
            .setTopics("exposures")
            .setGroupId("breach-alerts")
            .setStartingOffsets(OffsetsInitializer.committedOffsets(OffsetResetStrategy.EARLIEST))
            .setProperty("isolation.level", "read_committed")
            .setValueOnlyDeserializer(
                ConfluentRegistryAvroDeserializationSchema.forSpecific(
                    Exposure.class, p.getRequired("registry")))
            .build();
    env.fromSource(source, WatermarkStrategy.noWatermarks(), "exposures")
        .uid("exposures")
        .keyBy(Exposure::getAccount)
        .process(new Streak())
        .uid("streak")
        .name("streak")
        .sinkTo(
            KafkaSink.<Alert>builder()
                .setBootstrapServers(p.getRequired("brokers"))
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix("breach-alerts")
                .setProperty("transaction.timeout.ms", "900000")
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.<Alert>builder()
                        .setTopic("alerts")
                        .setKeySerializationSchema(
                            (Alert a) -> a.getAccount().getBytes(StandardCharsets.UTF_8))
                        .setValueSerializationSchema(
                            ConfluentRegistryAvroSerializationSchema.forSpecific(
                                Alert.class, "alerts-value", p.getRequired("registry")))
                        .build())
                .build())
        .uid("alerts-sink");
    env.execute("breach-alerts");
  }

  static final class Streak extends KeyedProcessFunction<String, Exposure, Alert> {
    private transient ValueState<Long> lastStart;
    private transient ValueState<Integer> streak;
    private transient ValueState<Boolean> raised;

    @Override
    public void open(OpenContext c) {
      lastStart = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Types.LONG));
      streak = getRuntimeContext().getState(new ValueStateDescriptor<>("streak", Types.INT));
      raised = getRuntimeContext().getState(new ValueStateDescriptor<>("raised", Types.BOOLEAN));
    }

    @Override
    public void processElement(Exposure e, Context ctx, Collector<Alert> out) throws Exception {
      long start = e.getWindowStart().toEpochMilli();
      Long last = lastStart.value();
      lastStart.update(start);
      if (!e.getBreached()) {
        streak.clear();
        if (raised.value() != null) {
          raised.clear();
          out.collect(
              new Alert(e.getAccount(), AlertKind.CLEARED, e.getWindowStart(), e.getNetUsd()));
        }
        return;
      }
      boolean next = last != null && start - last == Duration.ofMinutes(1).toMillis();
      int n = next && streak.value() != null ? streak.value() + 1 : 1;
      streak.update(n);
      if (n >= 3 && raised.value() == null) {
        raised.update(true);
        out.collect(new Alert(e.getAccount(), AlertKind.RAISED, e.getWindowStart(), e.getNetUsd()));
      }
    }
  }
}
