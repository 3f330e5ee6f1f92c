package com.firm.shop.adverts;

/** A record of the topic {@code sales}. */
public class Sale {
  public long id;
  public String product;
  public long cents;
  public long time;
}
