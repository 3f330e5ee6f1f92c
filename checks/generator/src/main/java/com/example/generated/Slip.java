package com.example.generated;

import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.util.Collector;

/** A mistake just before the sink, in each row whose quantity is a multiple of {@code every}. */
final class Slip implements FlatMapFunction<Item, Item> {
  private static final long serialVersionUID = 1;

  private final Terms terms;

  Slip(Terms terms) {
    this.terms = terms;
  }

  @Override
  public void flatMap(Item row, Collector<Item> out) {
    if (row.qty % terms.number("every") != 0) {
      out.collect(row);
      return;
    }
    Item wrong = row.copy();
    switch (terms.name) {
      case "drop" -> {
        return;
      }
      case "repeat" -> out.collect(row);
      case "change" -> wrong.qty++;
      case "swap" -> {
        wrong.set("qty", row.get(terms.text("with")));
        wrong.set(terms.text("with"), row.qty);
      }
      case "delete-first" -> {
        Item tombstone = row.copy();
        tombstone.deleted = true;
        out.collect(tombstone);
      }
      default -> throw new IllegalArgumentException("The job has no step " + terms.name);
    }
    out.collect(wrong);
  }
}
