package com.firm.shop.adverts;

/** A record of the topic {@code adverts}: a campaign has shown a product. */
public class Advert {
  public long id;
  public String product;
  public long campaign;
  public long time;
}
