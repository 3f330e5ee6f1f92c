package com.firm.shop.adverts;

import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** The sum of the trends that were booked to a campaign in a quarter of an hour. */
public class CampaignScore {
  public long campaign;
  public long start;
  public long sales;
  public long cents;

  static final class Sum implements AggregateFunction<ProductTrend, CampaignScore, CampaignScore> {
    private static final long serialVersionUID = 1;

    @Override
    public CampaignScore createAccumulator() {
      return new CampaignScore();
    }

    @Override
    public CampaignScore add(ProductTrend trend, CampaignScore score) {
      score.sales += trend.sales;
      score.cents += trend.cents;
      return score;
    }

    @Override
    public CampaignScore merge(CampaignScore score, CampaignScore other) {
      score.sales += other.sales;
      score.cents += other.cents;
      return score;
    }

    @Override
    public CampaignScore getResult(CampaignScore score) {
      return merge(new CampaignScore(), score);
    }
  }

  static final class Label
      extends ProcessWindowFunction<CampaignScore, CampaignScore, Long, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(
        Long campaign,
        Context context,
        Iterable<CampaignScore> sums,
        Collector<CampaignScore> out) {
      CampaignScore score = sums.iterator().next();
      score.campaign = campaign;
      score.start = context.window().getStart();
      out.collect(score);
    }
  }
}
