package com.firm.risk;

import com.firm.risk.avro.Exposure;
import com.firm.risk.avro.FxRate;
import com.firm.risk.avro.Limit;
import com.firm.risk.avro.PricedTrade;
import com.firm.risk.avro.Side;
import com.firm.risk.avro.Trade;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.specific.SpecificRecord;
import org.apache.flink.api.common.eventtime.SerializableTimestampAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.formats.avro.registry.confluent.ConfluentRegistryAvroDeserializationSchema;
import org.apache.flink.formats.avro.registry.confluent.ConfluentRegistryAvroSerializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.apache.flink.util.ParameterTool;
import org.apache.kafka.clients.consumer.OffsetResetStrategy;

/** Net USD exposure of each account in each minute, against its limit. */
public final class ExposureJob {
  static final OutputTag<Trade> UNPRICED =
      new OutputTag<>("unpriced", TypeInformation.of(Trade.class));
  static final OutputTag<PricedTrade> LATE =
      new OutputTag<>("late", TypeInformation.of(PricedTrade.class));

  public static void main(String[] args) throws Exception {
    ParameterTool p = ParameterTool.fromArgs(args);
    StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    env.enableCheckpointing(30_000);

    DataStream<Trade> trades =
        source(env, p, "trades", Trade.class, (t, ts) -> t.getTradeTime().toEpochMilli());
    DataStream<FxRate> rates =
        source(env, p, "fx-rates", FxRate.class, (r, ts) -> r.getRateTime().toEpochMilli());
    DataStream<Limit> limits =
        source(env, p, "limits", Limit.class, (l, ts) -> l.getValidFrom().toEpochMilli());

    SingleOutputStreamOperator<PricedTrade> priced =
        trades
            .keyBy(Trade::getTradeId)
            .process(new Dedup())
            .uid("dedup")
            .name("dedup")
            .keyBy(Trade::getCurrency)
            .connect(rates.keyBy(FxRate::getCurrency))
            .process(new ToUsd())
            .uid("to-usd")
            .name("to-usd");

    SingleOutputStreamOperator<Exposure> minutes =
        WatermarkGuard.of(
                priced.keyBy(PricedTrade::getAccount), "minute-guard", Timeline.named("first"))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .sideOutputLateData(LATE)
            .aggregate(new Net(), new Stamp())
            .uid("minute")
            .name("minute");

    minutes
        .keyBy(Exposure::getAccount)
        .connect(limits.keyBy(Limit::getAccount))
        .process(new CheckLimit())
        .uid("check-limit")
        .name("check-limit")
        .sinkTo(
            sink(
                p,
                "exposures",
                Exposure.class,
                e -> e.getAccount().getBytes(StandardCharsets.UTF_8)))
        .uid("exposures-sink");
    minutes
        .getSideOutput(LATE)
        .sinkTo(
            sink(
                p,
                "late-trades",
                PricedTrade.class,
                t -> t.getAccount().getBytes(StandardCharsets.UTF_8)))
        .uid("late-sink");
    priced
        .getSideOutput(UNPRICED)
        .sinkTo(
            sink(
                p,
                "unpriced-trades",
                Trade.class,
                t -> t.getAccount().getBytes(StandardCharsets.UTF_8)))
        .uid("unpriced-sink");
    env.execute("exposure");
  }

  static <T extends SpecificRecord> DataStream<T> source(
      StreamExecutionEnvironment env,
      ParameterTool p,
      String topic,
      Class<T> type,
      SerializableTimestampAssigner<T> time) {
    KafkaSource<T> source =
        KafkaSource.<T>builder()
            .setBootstrapServers(p.getRequired("brokers"))
            .setTopics(topic)
            .setGroupId("exposure")
            .setStartingOffsets(OffsetsInitializer.committedOffsets(OffsetResetStrategy.EARLIEST))
            .setProperty("isolation.level", "read_committed")
            .setValueOnlyDeserializer(
                ConfluentRegistryAvroDeserializationSchema.forSpecific(
                    type, p.getRequired("registry")))
            .build();
    return env.fromSource(
            source,
            WatermarkStrategy.<T>forBoundedOutOfOrderness(Duration.ofSeconds(5))
                .withTimestampAssigner(time)
                .withIdleness(Duration.ofMinutes(1)),
            topic)
        .uid(topic);
  }

  static <T extends SpecificRecord> KafkaSink<T> sink(
      ParameterTool p, String topic, Class<T> type, SerializationSchema<T> key) {
    return KafkaSink.<T>builder()
        .setBootstrapServers(p.getRequired("brokers"))
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix("exposure-" + topic)
        .setProperty("transaction.timeout.ms", "900000")
        .setRecordSerializer(
            KafkaRecordSerializationSchema.<T>builder()
                .setTopic(topic)
                .setKeySerializationSchema(key)
                .setValueSerializationSchema(
                    ConfluentRegistryAvroSerializationSchema.forSpecific(
                        type, topic + "-value", p.getRequired("registry")))
                .build())
        .build();
  }

  /** Gateways resend within minutes. Ids are kept for a day. */
  static final class Dedup extends KeyedProcessFunction<String, Trade, Trade> {
    private transient ValueState<Boolean> seen;

    @Override
    public void open(OpenContext c) {
      ValueStateDescriptor<Boolean> d = new ValueStateDescriptor<>("seen", Types.BOOLEAN);
      d.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofHours(24)).build());
      seen = getRuntimeContext().getState(d);
    }

    @Override
    public void processElement(Trade t, Context ctx, Collector<Trade> out) throws Exception {
      if (seen.value() == null) {
        seen.update(true);
        out.collect(t);
      }
    }
  }

  /** Values a trade at the newest rate that is not after it. */
  static final class ToUsd extends KeyedCoProcessFunction<String, Trade, FxRate, PricedTrade> {
    private transient MapState<Long, List<Trade>> pending;
    private transient MapState<Long, Map<Long, BigDecimal>> rates; // by second
    private transient ValueState<Long> firstSecond;

    @Override
    public void open(OpenContext c) {
      pending =
          getRuntimeContext()
              .getMapState(
                  new MapStateDescriptor<>(
                      "pending", Types.LONG, Types.LIST(TypeInformation.of(Trade.class))));
      rates =
          getRuntimeContext()
              .getMapState(
                  new MapStateDescriptor<>(
                      "rates", Types.LONG, Types.MAP(Types.LONG, Types.BIG_DEC)));
      firstSecond = getRuntimeContext().getState(new ValueStateDescriptor<>("first", Types.LONG));
    }

    @Override
    public void processElement1(Trade t, Context ctx, Collector<PricedTrade> out) throws Exception {
      long ts = ctx.timestamp();
      List<Trade> held = pending.get(ts);
      if (held == null) held = new ArrayList<>();
      held.add(t);
      pending.put(ts, held);
      ctx.timerService().registerEventTimeTimer(ts);
    }

    @Override
    public void processElement2(FxRate r, Context ctx, Collector<PricedTrade> out)
        throws Exception {
      long second = Math.floorDiv(ctx.timestamp(), 1000);
      Map<Long, BigDecimal> ticks = rates.get(second);
      if (ticks == null) ticks = new HashMap<>();
      ticks.put(ctx.timestamp(), r.getRate());
      rates.put(second, ticks);
      if (firstSecond.value() == null || second < firstSecond.value()) firstSecond.update(second);
    }

    private BigDecimal rateAt(long ts) throws Exception {
      Long first = firstSecond.value();
      for (long second = Math.floorDiv(ts, 1000); first != null && second >= first; second--) {
        Map<Long, BigDecimal> ticks = rates.get(second);
        BigDecimal rate = ticks == null ? null : asOf(ticks.entrySet(), ts);
        if (rate != null) return rate;
      }
      return null;
    }

    @Override
    public void onTimer(long ts, OnTimerContext ctx, Collector<PricedTrade> out) throws Exception {
      BigDecimal rate = rateAt(ts);
      for (Trade t : pending.get(ts)) {
        if (rate == null) {
          ctx.output(UNPRICED, t);
          continue;
        }
        BigDecimal usd =
            t.getPrice()
                .multiply(BigDecimal.valueOf(t.getQuantity()))
                .multiply(rate)
                .setScale(2, RoundingMode.HALF_EVEN);
        out.collect(
            new PricedTrade(
                t.getTradeId(),
                t.getAccount(),
                t.getSide() == Side.SELL ? usd.negate() : usd,
                t.getTradeTime()));
      }
      pending.remove(ts);
    }
  }

  static BigDecimal asOf(Iterable<Map.Entry<Long, BigDecimal>> versions, long ts) {
    long best = Long.MIN_VALUE;
    BigDecimal value = null;
    for (Map.Entry<Long, BigDecimal> e : versions) {
      if (e.getKey() <= ts && e.getKey() >= best) {
        best = e.getKey();
        value = e.getValue();
      }
    }
    return value;
  }

  static final class Net
      implements AggregateFunction<
          PricedTrade, Tuple2<Long, BigDecimal>, Tuple2<Long, BigDecimal>> {
    @Override
    public Tuple2<Long, BigDecimal> createAccumulator() {
      return Tuple2.of(0L, new BigDecimal("0.00"));
    }

    @Override
    public Tuple2<Long, BigDecimal> add(PricedTrade t, Tuple2<Long, BigDecimal> a) {
      return Tuple2.of(a.f0 + 1, a.f1.add(t.getUsd()));
    }

    @Override
    public Tuple2<Long, BigDecimal> getResult(Tuple2<Long, BigDecimal> a) {
      return a;
    }

    @Override
    public Tuple2<Long, BigDecimal> merge(Tuple2<Long, BigDecimal> a, Tuple2<Long, BigDecimal> b) {
      return Tuple2.of(a.f0 + b.f0, a.f1.add(b.f1));
    }
  }

  static final class Stamp
      extends ProcessWindowFunction<Tuple2<Long, BigDecimal>, Exposure, String, TimeWindow> {
    @Override
    public void process(
        String account,
        Context ctx,
        Iterable<Tuple2<Long, BigDecimal>> in,
        Collector<Exposure> out) {
      Tuple2<Long, BigDecimal> a = in.iterator().next();
      out.collect(
          new Exposure(
              account, Instant.ofEpochMilli(ctx.window().getStart()), a.f0, a.f1, null, false));
    }
  }

  /** A minute is breached if its absolute net is above the limit in force at its end. */
  static final class CheckLimit extends KeyedCoProcessFunction<String, Exposure, Limit, Exposure> {
    private transient MapState<Long, Exposure> pending;
    private transient MapState<Long, BigDecimal> limits;

    @Override
    public void open(OpenContext c) {
      pending =
          getRuntimeContext()
              .getMapState(
                  new MapStateDescriptor<>(
                      "pending", Types.LONG, TypeInformation.of(Exposure.class)));
      limits =
          getRuntimeContext()
              .getMapState(new MapStateDescriptor<>("limits", Types.LONG, Types.BIG_DEC));
    }

    @Override
    public void processElement1(Exposure e, Context ctx, Collector<Exposure> out) throws Exception {
      pending.put(ctx.timestamp(), e);
      ctx.timerService().registerEventTimeTimer(ctx.timestamp());
    }

    @Override
    public void processElement2(Limit l, Context ctx, Collector<Exposure> out) throws Exception {
      limits.put(ctx.timestamp(), l.getMaxExposure());
    }

    @Override
    public void onTimer(long ts, OnTimerContext ctx, Collector<Exposure> out) throws Exception {
      Exposure e = pending.get(ts);
      pending.remove(ts);
      BigDecimal limit = asOf(limits.entries(), ts);
      out.collect(
          Exposure.newBuilder(e)
              .setLimitUsd(limit)
              .setBreached(limit != null && e.getNetUsd().abs().compareTo(limit) > 0)
              .build());
    }
  }
}
