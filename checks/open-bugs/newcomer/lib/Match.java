package com.acme;

import java.time.Duration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.util.Collector;
import org.plumbing.Plumbing;

/**
 * Pairs each order with its symbol's fills. The variant, such as s50, is the join's bound in
 * seconds.
 */
public final class Match {
  public static class Order {
    public String desk;
    public String symbol;
    public long orderId;
    public long shares;
    public long ts;
  }

  public static class Fill {
    public String desk;
    public String symbol;
    public long fillId;
    public long ts;
  }

  public static class Pair {
    public String symbol;
    public long orderId;
    public long fillId;
  }

  public static void main(String[] arguments) throws Exception {
    Plumbing job = new Plumbing(arguments);
    DataStream<Order> orders =
        job.read("orders", Order.class, Plumbing.<Order>marks((order, sent) -> order.ts));
    Plumbing.write(
        orders
            .keyBy(order -> order.symbol)
            .intervalJoin(
                job.read("fills", Fill.class, Plumbing.<Fill>marks((fill, sent) -> fill.ts))
                    .keyBy(fill -> fill.symbol))
            .between(Duration.ZERO, Duration.ofSeconds(Long.parseLong(job.variant.substring(1))))
            .process(
                new ProcessJoinFunction<Order, Fill, Pair>() {
                  @Override
                  public void processElement(
                      Order order, Fill fill, Context context, Collector<Pair> out) {
                    Pair pair = new Pair();
                    pair.symbol = order.symbol;
                    pair.orderId = order.orderId;
                    pair.fillId = fill.fillId;
                    out.collect(pair);
                  }
                })
            .uid("match"),
        "pairs");
    job.flink.execute("match");
  }
}
