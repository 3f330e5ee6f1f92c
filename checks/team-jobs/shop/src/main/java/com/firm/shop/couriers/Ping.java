package com.firm.shop.couriers;

/** A record of the topic {@code pings}, from the phone of a courier. */
public class Ping {
  public long id;
  public String courier;
  public long speed;
  public long time;
}
