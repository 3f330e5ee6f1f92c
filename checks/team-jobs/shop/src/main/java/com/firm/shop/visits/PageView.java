package com.firm.shop.visits;

/** A record of the topic {@code page-views}. */
public class PageView {
  public String shopper;
  public long basketCents;
  public long time;
}
