package com.firm.shop.adverts;

import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** A product's credited sales in five minutes, booked to the newest campaign among them. */
public class ProductTrend {
  public String product;
  public long start;
  public long campaign;
  public long sales;
  public long cents;

  static final class Sum implements AggregateFunction<CreditedSale, ProductTrend, ProductTrend> {
    private static final long serialVersionUID = 1;

    @Override
    public ProductTrend createAccumulator() {
      return new ProductTrend();
    }

    @Override
    public ProductTrend add(CreditedSale sale, ProductTrend trend) {
      trend.campaign = Math.max(trend.campaign, sale.campaign);
      trend.sales++;
      trend.cents += sale.cents;
      return trend;
    }

    @Override
    public ProductTrend merge(ProductTrend trend, ProductTrend other) {
      trend.campaign = Math.max(trend.campaign, other.campaign);
      trend.sales += other.sales;
      trend.cents += other.cents;
      return trend;
    }

    @Override
    public ProductTrend getResult(ProductTrend trend) {
      return merge(new ProductTrend(), trend);
    }
  }

  static final class Label
      extends ProcessWindowFunction<ProductTrend, ProductTrend, String, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(
        String product, Context context, Iterable<ProductTrend> sums, Collector<ProductTrend> out) {
      ProductTrend trend = sums.iterator().next();
      trend.product = product;
      trend.start = context.window().getStart();
      out.collect(trend);
    }
  }
}
