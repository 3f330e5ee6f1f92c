package com.firm.shop.adverts;

import com.firm.shop.Topics;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ParameterTool;

/**
 * Credits each sale to the product's adverts of the 15 minutes before it, follows each product's
 * trend, and scores the campaigns. {@code --mistake open-bound} misses an advert of exactly 15
 * minutes ago.
 */
public final class AttributionJob {
  private AttributionJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);
    Topics topics = new Topics(flink, options, "attribution");

    DataStream<Sale> sales = topics.readJson("sales", Sale.class, (sale, sent) -> sale.time);
    DataStream<Advert> adverts =
        topics.readJson("adverts", Advert.class, (advert, sent) -> advert.time);
    DataStream<Sale> timelySales = timely(sales.keyBy(sale -> sale.product), "timely-sales");
    DataStream<Advert> timelyAdverts =
        timely(adverts.keyBy(advert -> advert.product), "timely-adverts");

    long reachMillis = options.get("mistake", "").equals("open-bound") ? 899_999 : 900_000;
    DataStream<CreditedSale> credited =
        timelySales
            .keyBy(sale -> sale.product)
            .intervalJoin(timelyAdverts.keyBy(advert -> advert.product))
            .between(Duration.ofMillis(-reachMillis), Duration.ZERO)
            .process(new Credit())
            .uid("credit")
            .name("credit");
    DataStream<ProductTrend> trends =
        guarded(credited.keyBy(sale -> sale.product), "trend")
            .window(SlidingEventTimeWindows.of(Duration.ofMinutes(5), Duration.ofMinutes(1)))
            .aggregate(new ProductTrend.Sum(), new ProductTrend.Label())
            .uid("trend")
            .name("trend");
    DataStream<CampaignScore> scores =
        guarded(trends.keyBy(trend -> trend.campaign), "score")
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(15)))
            .aggregate(new CampaignScore.Sum(), new CampaignScore.Label())
            .uid("score")
            .name("score");

    topics.writeJson(trends, "product-trends");
    topics.writeJson(scores, "campaign-scores");
    flink.execute("attribution");
  }

  /** The join forgets its watermark in a restore, so late records are dropped before it. */
  private static <T> DataStream<T> timely(KeyedStream<T, String> records, String name) {
    return guarded(records, name)
        .process(new DropLate<T>(), records.getType())
        .uid(name)
        .name(name);
  }

  private static <T, K> KeyedStream<T, K> guarded(KeyedStream<T, K> records, String operator) {
    return WatermarkGuard.of(records, operator + "-guard", Timeline.named("first").droppingLate());
  }

  private static final class DropLate<T> extends KeyedProcessFunction<String, T, T> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(T record, Context context, Collector<T> out) {
      if (context.timestamp() > context.timerService().currentWatermark()) {
        out.collect(record);
      }
    }
  }

  private static final class Credit extends ProcessJoinFunction<Sale, Advert, CreditedSale> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(
        Sale sale, Advert advert, Context context, Collector<CreditedSale> out) {
      CreditedSale credited = new CreditedSale();
      credited.product = sale.product;
      credited.campaign = advert.campaign;
      credited.cents = sale.cents;
      out.collect(credited);
    }
  }
}
