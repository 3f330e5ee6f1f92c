package com.firm.shop.adverts;

/** A sale, with the campaign of one advert that came shortly before it. */
public class CreditedSale {
  public String product;
  public long campaign;
  public long cents;
}
