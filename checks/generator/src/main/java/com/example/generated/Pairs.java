package com.example.generated;

import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.util.Collector;

/** Pairs each trade with each quote near it, by Flink's interval join. */
final class Pairs extends ProcessJoinFunction<Item, Item, Item> {
  private static final long serialVersionUID = 1;

  static <K> DataStream<Item> of(
      KeyedStream<Item, K> trades, KeyedStream<Item, K> quotes, Terms terms) {
    return trades
        .intervalJoin(quotes)
        .between(terms.millis("from"), terms.millis("to"))
        .process(new Pairs())
        .uid(terms.name);
  }

  @Override
  public void processElement(Item trade, Item quote, Context context, Collector<Item> out) {
    Item pair = trade.copy();
    pair.quote = quote.quote;
    pair.rate = quote.rate;
    out.collect(pair);
  }
}
