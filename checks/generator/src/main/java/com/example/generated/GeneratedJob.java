package com.example.generated;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** A DataStream job that reads {@code trades}, takes the steps of {@code --steps}, and writes. */
public final class GeneratedJob {
  private final StreamExecutionEnvironment flink =
      StreamExecutionEnvironment.getExecutionEnvironment();
  private final Map<String, String> options;
  private final Terms source;
  private final Topics topics;

  private GeneratedJob(Map<String, String> options) {
    this.options = options;
    source = new Terms(option("source"));
    topics = new Topics(flink, options, source);
  }

  public static void main(String[] arguments) throws Exception {
    new GeneratedJob(options(arguments)).run();
  }

  public static Map<String, String> options(String[] arguments) {
    Map<String, String> options = new HashMap<>();
    for (int next = 0; next + 1 < arguments.length; next += 2) {
      options.put(arguments[next].substring("--".length()), arguments[next + 1]);
    }
    return options;
  }

  private String option(String name) {
    return Objects.requireNonNull(options.get(name), () -> "The job needs --" + name);
  }

  private void run() throws Exception {
    flink.enableCheckpointing(
        options.containsKey("prefix") ? 200 : Duration.ofSeconds(30).toMillis());
    DataStream<Item> items = topics.read("trades");
    for (Terms step : Terms.ofEachLine(option("steps"))) {
      items = take(step, items);
    }
    Terms sink = new Terms(option("sink"));
    switch (sink.has("store") ? sink.text("store") : "KAFKA") {
      case "FILES" -> ToFiles.write(items, sink);
      case "TABLE" -> ToTable.write(items, sink);
      default -> topics.write(items, sink);
    }
    flink.execute("generated");
  }

  private DataStream<Item> take(Terms step, DataStream<Item> items) {
    if (Formula.NAMES.contains(step.name)) {
      return items.flatMap(new Formula(step)).name(step.name);
    }
    return source.text("key").equals("account")
        ? take(step, items, stream -> stream.keyBy(item -> item.account, Types.STRING))
        : take(step, items, stream -> stream.keyBy(item -> item.desk, Types.LONG));
  }

  private interface Keys<K> {
    KeyedStream<Item, K> of(DataStream<Item> items);
  }

  private <K> DataStream<Item> take(Terms step, DataStream<Item> items, Keys<K> keys) {
    return switch (step.name) {
      case "dedup" -> keys.of(items).process(new FirstOfEachId<>(step)).uid(step.name);
      case "total" ->
          step.has("asynchronous") || step.has("racing")
              ? AsynchronousTotal.of(keys.of(items), step)
              : keys.of(items).process(new RunningTotal<>(step)).uid(step.name);
      case "window", "rollup" -> Windows.over(keys.of(items), step, topics);
      case "pair" -> Pairs.of(keys.of(items), keys.of(topics.read("quotes")), step);
      case "as-of" ->
          keys.of(items)
              .connect(keys.of(topics.read("quotes")))
              .process(new NewestQuote<>(step))
              .uid(step.name);
      case "delay" -> keys.of(items).process(new Delay<>(step)).uid(step.name);
      case "batch" ->
          keys.of(items).transform(step.name, items.getType(), new Batch()).uid(step.name);
      case "drain" -> keys.of(items).process(new Drain<>()).uid(step.name);
      case "changes" -> keys.of(items).process(new OnlyChanges<>()).uid(step.name);
      case "combine" -> keys.of(items).process(new NewestOfEach<>()).uid(step.name);
      case "deal" -> items.rebalance().map(Item::copy).name(step.name);
      case "unchain" -> {
        flink.disableOperatorChaining();
        yield items;
      }
      case "by-key" -> keys.of(items);
      case "reorder" -> items.rebalance();
      default -> items.flatMap(new Slip(step)).name(step.name);
    };
  }
}
