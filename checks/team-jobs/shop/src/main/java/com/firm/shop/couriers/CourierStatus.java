package com.firm.shop.couriers;

/** A row of the table {@code couriers}. */
public class CourierStatus {
  public String courier;
  public String state;
  public long since;
  public long pings;
  public long stops;

  /** When the task that wrote the row started, so that a replaced task cannot overwrite it. */
  public long writer;
}
