package com.firm.shop.visits;

import org.apache.flink.api.common.functions.AggregateFunction;

/** A shopper's page views with no pause of five minutes between them. */
public class Visit {
  public String shopper;
  public long start;
  public long end;
  public long views;
  public long fullestBasket;

  static final class Tally implements AggregateFunction<PageView, Visit, Visit> {
    private static final long serialVersionUID = 1;

    @Override
    public Visit createAccumulator() {
      return new Visit();
    }

    @Override
    public Visit add(PageView view, Visit visit) {
      visit.views++;
      visit.fullestBasket = Math.max(visit.fullestBasket, view.basketCents);
      return visit;
    }

    @Override
    public Visit merge(Visit visit, Visit other) {
      visit.views += other.views;
      visit.fullestBasket = Math.max(visit.fullestBasket, other.fullestBasket);
      return visit;
    }

    @Override
    public Visit getResult(Visit visit) {
      return merge(new Visit(), visit);
    }
  }
}
