package com.example.generated;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The record of every stream. A stream uses some of the fields, and its key is one of two. */
public final class Item implements Cloneable {
  public String account = "";
  public long desk;
  public long id;
  public long ts;
  public long qty;
  public BigDecimal price = BigDecimal.ZERO;
  public long quote;
  public BigDecimal rate = BigDecimal.ZERO;
  public BigDecimal worth = BigDecimal.ZERO;
  public boolean big;
  public long opens;
  public long closes;
  public long events;
  public boolean timed;
  public boolean deleted;

  Item copy() {
    try {
      return (Item) clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  /** An empty total with this item's key. */
  Item blank() {
    Item total = new Item();
    total.account = account;
    total.desk = desk;
    return total;
  }

  /** Adds one event to this total. */
  Item add(Item event) {
    return add(event, 1);
  }

  Item add(Item other, long count) {
    account = other.account;
    desk = other.desk;
    events += count;
    qty += other.qty;
    price = price.max(other.price);
    worth = worth.add(other.worth);
    return this;
  }

  Map<String, Object> fields(List<String> names) {
    Map<String, Object> fields = new LinkedHashMap<>();
    names.forEach(name -> fields.put(name, get(name)));
    return fields;
  }

  Object get(String name) {
    try {
      return Item.class.getField(name).get(this);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("An item has no field " + name, e);
    }
  }

  void set(String name, Object value) {
    try {
      Item.class.getField(name).set(this, value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("An item has no field " + name, e);
    }
  }

  /** The product of these fields. */
  BigDecimal product(List<String> names) {
    return names.stream()
        .map(name -> new BigDecimal(get(name).toString()))
        .reduce(BigDecimal.ONE, BigDecimal::multiply);
  }
}
