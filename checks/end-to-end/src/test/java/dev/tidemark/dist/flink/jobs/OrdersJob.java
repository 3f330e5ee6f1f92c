package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.ReduceFunction;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.v2.ListState;
import org.apache.flink.api.common.state.v2.ListStateDescriptor;
import org.apache.flink.api.common.state.v2.StateFuture;
import org.apache.flink.api.common.state.v2.ValueState;
import org.apache.flink.api.common.state.v2.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.formats.json.JsonSerializationSchema;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.ProcessingTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ParameterTool;

/**
 * What ordinary jobs do with orders, as {@code --does} chooses, and perhaps with a {@code
 * --mistake}.
 */
@SuppressWarnings({"NullAway", "FutureReturnValueIgnored"})
public final class OrdersJob {
  private static final Duration SIZE = Duration.ofSeconds(10);

  /** An order, or a total of orders. */
  public static final class Order {
    public String trader;
    public long qty;
    public long at;

    static Order of(String trader, long qty, long at) {
      Order order = new Order();
      order.trader = trader;
      order.qty = qty;
      order.at = at;
      return order;
    }
  }

  private OrdersJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    String mistake = options.get("mistake", "");
    StreamExecutionEnvironment env = StreamExecutionEnvironment.getExecutionEnvironment();
    env.enableCheckpointing(30_000);
    Errands.run(options.get("errand", ""), env);
    KeyedStream<Order, String> orders =
        env.fromSource(
                KafkaSource.<Order>builder()
                    .setBootstrapServers("kafka:9092")
                    .setTopics("orders")
                    .setProperty("isolation.level", "read_committed")
                    .setValueOnlyDeserializer(new JsonDeserializationSchema<>(Order.class))
                    .build(),
                WatermarkStrategy.<Order>forBoundedOutOfOrderness(Duration.ofSeconds(5))
                    .withIdleness(Duration.ofMinutes(2))
                    .withTimestampAssigner((order, sent) -> order.at),
                "orders")
            .keyBy(order -> order.trader);
    ReduceFunction<Order> sum =
        (total, order) ->
            Order.of(
                total.trader,
                total.qty + (mistake.equals("skips-sales") ? Math.max(0, order.qty) : order.qty),
                0);
    SingleOutputStreamOperator<Order> totals =
        switch (options.get("does")) {
          case "tumbling" -> orders.window(TumblingProcessingTimeWindows.of(SIZE)).reduce(sum);
          case "sliding" ->
              orders.window(SlidingProcessingTimeWindows.of(SIZE, SIZE.dividedBy(2))).reduce(sum);
          case "session" -> orders.window(ProcessingTimeSessionWindows.withGap(SIZE)).reduce(sum);
          case "async-window" ->
              orders.enableAsyncState().window(TumblingProcessingTimeWindows.of(SIZE)).reduce(sum);
          case "batches" -> orders.enableAsyncState().process(new Batches(mistake));
          case "leader" -> orders.sum("qty").keyBy(total -> 0).maxBy("qty");
          case "sum" -> mistake.equals("no-state") ? orders.map(inAField()) : orders.sum("qty");
          case "pool" -> orders.map(OrdersJob::inAPool);
          default -> orders.enableAsyncState().process(new Position(mistake));
        };
    totals
        .uid("total")
        .sinkTo(
            KafkaSink.<Order>builder()
                .setBootstrapServers("kafka:9092")
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix("orders")
                .setProperty("transaction.timeout.ms", "900000")
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.<Order>builder()
                        .setTopic("totals")
                        .setValueSerializationSchema(new JsonSerializationSchema<Order>())
                        .build())
                .build());
    env.execute();
  }

  private static MapFunction<Order, Order> inAField() {
    HashMap<String, Long> totals = new HashMap<>();
    return order -> Order.of(order.trader, totals.merge(order.trader, order.qty, Long::sum), 0);
  }

  private static Order inAPool(Order order) {
    return CompletableFuture.supplyAsync(() -> order).join();
  }

  /** Each trader's running total. */
  private static final class Position extends KeyedProcessFunction<String, Order, Order> {
    private static final long serialVersionUID = 1;

    private final String mistake;
    private transient ValueState<Long> position;
    private transient Order last;

    Position(String mistake) {
      this.mistake = mistake;
    }

    @Override
    public void open(OpenContext context) {
      var state = new ValueStateDescriptor<>("position", Types.LONG);
      if (mistake.startsWith("PT")) {
        state.enableTimeToLive(StateTtlConfig.newBuilder(Duration.parse(mistake)).build());
      }
      position = getRuntimeContext().getState(state);
    }

    @Override
    public void processElement(Order order, Context context, Collector<Order> out) {
      last = order;
      position
          .asyncValue()
          .thenAccept(
              before -> {
                long qty = mistake.equals("shared-field") ? last.qty : order.qty;
                StateFuture<Void> written =
                    position.asyncUpdate((before == null ? 0 : before) + qty);
                (mistake.equals("no-wait")
                        ? position.asyncValue()
                        : written.thenCompose(done -> position.asyncValue()))
                    .thenAccept(
                        now -> out.collect(Order.of(order.trader, now == null ? 0 : now, 0)));
              });
    }
  }

  /** What {@link Position} must emit. */
  public static final class Model implements SequentialModel {
    private final Map<String, Long> positions = new HashMap<>();

    @Override
    public void onEvent(String input, Values order, SequentialModel.Context context) {
      context.emit(
          "total",
          Map.of(
              "trader",
              context.key(),
              "qty",
              positions.merge(context.key(), order.getLong("qty"), Long::sum)));
    }
  }

  /** Holds a trader's orders until a timer of the clock. */
  private static final class Batches extends KeyedProcessFunction<String, Order, Order> {
    private static final long serialVersionUID = 1;

    private final String mistake;
    private transient ListState<Long> held;

    Batches(String mistake) {
      this.mistake = mistake;
    }

    @Override
    public void open(OpenContext context) {
      held = getRuntimeContext().getListState(new ListStateDescriptor<>("held", Types.LONG));
    }

    @Override
    public void processElement(Order order, Context context, Collector<Order> out) {
      long now = context.timerService().currentProcessingTime();
      held.asyncAdd(order.qty)
          .thenAccept(
              done ->
                  context.timerService().registerProcessingTimeTimer(now - now % 10_000 + 10_000));
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Order> out) {
      Order total = Order.of(context.getCurrentKey(), 0, time);
      boolean hasty = mistake.equals("no-wait");
      held.asyncGet()
          .thenCompose(
              all ->
                  all.onNext(
                      qty -> {
                        total.qty += qty;
                      }))
          .thenAccept(
              done -> {
                out.collect(total);
                held.asyncClear();
              });
      if (hasty) {
        held.asyncClear();
      }
    }
  }
}
