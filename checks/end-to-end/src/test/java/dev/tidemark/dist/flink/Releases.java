package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.spi.ToolProvider;

/** Builds releases of one job, whose classes have the same names and other code. */
public final class Releases {
  /** Its accumulator is a class of its own, so each release must restore the other's. */
  private static final String SOURCE =
      """
      package dev.tidemark.dist.flink.jobs;

      import org.apache.flink.api.common.functions.AggregateFunction;
      import org.apache.flink.api.common.functions.RichMapFunction;
      import org.apache.flink.api.common.state.MapStateDescriptor;
      import org.apache.flink.streaming.api.datastream.DataStream;
      import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
      import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
      import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
      import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
      import org.apache.flink.util.Collector;

      public class ReleasedJob {
        public static class Tally { public long amount; /*field*/ }

        public enum Kind { /*constant*/ CARD }

        public static class Card {
          public String key;
          public Kind kind = Kind.CARD;
          static Card of(Row row) { Card card = new Card(); card.key = row.key; return card; }
          public int hashCode() { return key.hashCode(); }
          public boolean equals(Object other) { return other instanceof Card card && card.key.equals(key); }
        }

        public static void main(String[] arguments) throws Exception {
          var flink = StreamExecutionEnvironment.getExecutionEnvironment();
          flink.enableCheckpointing(60_000);
          DataStream<Row> events = Topics.read(flink, "events", false);
          events.getTransformation().setUid("events");
          /*before*/
          DataStream<Row> totals =
              Guards.of(events.keyBy(row -> row.key), "guard")
                  .window(TumblingEventTimeWindows.of(java.time.Duration.ofMinutes(1)))
                  .aggregate(new Sum(), new Label())
                  .uid("minute");
          /*after*/
          Topics.write(totals, "results").uid("results");
          flink.execute();
        }

        static class Sum implements AggregateFunction<Row, Tally, Long> {
          public Tally createAccumulator() { return new Tally(); }
          public Tally add(Row row, Tally sum) { sum.amount += row.amount; return sum; }
          public Long getResult(Tally sum) { return (long) sum.amount; }
          public Tally merge(Tally one, Tally other) { throw new IllegalStateException(); }
        }

        static class Noting extends RichMapFunction<Row, Row> {
          public Row map(Row row) throws Exception {
            var seen = new MapStateDescriptor<>("seen", Tally.class, Long.class);
            getRuntimeContext().getMapState(seen).put(new Tally(), row.amount);
            return row;
          }
        }

        static class Label extends ProcessWindowFunction<Long, Row, String, TimeWindow> {
          public void process(String key, Context at, Iterable<Long> sum, Collector<Row> out) {
            Row total = new Row();
            total.key = key;
            total.start = at.window().getStart();
            total.amount = sum.iterator().next();
            out.collect(total);
          }
        }
      }
      """;

  private static final String WITH_MAP =
      "events = events.keyBy(row -> row.key).map(new Noting()).uid(\"noting\");";

  private static final String RELAY =
      "var notes = Topics.read(flink, \"notes\", false); notes.getTransformation().setUid(\"notes\"); Topics.write(notes, \"copies\").uid(\"copies\");";

  /** A second input whose records get their times from the clock, and reach no window. */
  private static final String CLOCKED =
      "events = events.union(Topics.read(flink, \"notes\", \"earliest\", Topics.watermarks(\"only-idle\").withTimestampAssigner((row, none) -> System.currentTimeMillis())).filter(row -> false));";

  private static final String CODEC =
      """
      public static class Notes implements dev.tidemark.api.contract.Codec {
        public byte[] encode(String input, String version, java.util.Map<String, Object> note) {
          return "{'key':'%s','time':%s,'amount':1}".replace((char) 39, '"').formatted(note.get("key"), note.get("time")).getBytes();
        }
      }
      """;

  private static Map<String, String> refusing(String amount) {
    return Map.of(
        "sum.amount +=",
        "if (row.amount " + amount + ") throw new IllegalStateException(); sum.amount +=");
  }

  /** A job whose rows have each key's total so far, which it reads from there. */
  private static Map<String, String> withBalance(String before) {
    return Map.of(
        "public void process(String key, Context at, Iterable<Long> sum, Collector<Row> out) {",
        "final java.util.Map<String, Long> balances = new java.util.HashMap<>(); public void process(String key, Context at, Iterable<Long> sum, Collector<Row> out) throws Exception {",
        "out.collect(total);",
        "var state = at.globalState().getState(new org.apache.flink.api.common.state.ValueStateDescriptor<>(\"balance\", Long.class));"
            + " total.amount += java.util.Objects.requireNonNullElse(%s, 0L);".formatted(before)
            + " state.update(total.amount); balances.put(key, total.amount); out.collect(total);");
  }

  /** A job whose events have another unit between two tasks. A guard would align them. */
  private static Map<String, String> sending(int unit) {
    return Map.of(
        "Guards.of(events.keyBy(row -> row.key), \"guard\")",
        "events.map(row -> { row.amount *= %d; return row; }).keyBy(row -> row.key)"
            .formatted(unit),
        "+= row.amount;",
        "+= row.amount / %d;".formatted(unit));
  }

  /** A job with a public record, and a step that may use it. */
  private static Map<String, String> withRecord(String step) {
    return Map.of(
        "public enum Kind",
        "public record Note(long amount) {} public static class Box { public Note note; } public enum Kind",
        "/*before*/",
        step,
        "Tally.class, Long.class",
        "Box.class, Long.class",
        "put(new Tally()",
        "put(new Box()");
  }

  /** A main method that calls other code by reflection, and wraps what that throws. */
  private static Map<String, String> launching(String code) {
    return Map.of(
        "public enum Kind",
        "public static void job() throws Exception { " + code + " } public enum Kind",
        "/*before*/",
        "try { ReleasedJob.class.getMethod(\"job\").invoke(null); } catch (Exception e) { throw new RuntimeException(e); }");
  }

  private static Map<String, String> byCard(String constant) {
    return Map.of(
        "events.keyBy(row -> row.key), ", "events.keyBy(Card::of), ",
        "Row, String, TimeWindow", "Row, Card, TimeWindow",
        "process(String key", "process(Card key",
        "total.key = key;", "total.key = key.key;",
        "/*constant*/", constant);
  }

  private static final Map<String, Map<String, String>> CHANGES =
      Map.ofEntries(
          Map.entry("first", Map.of()),
          Map.entry("unnamed", Map.of("Guards.of(", "dev.tidemark.guard.WatermarkGuard.of(")),
          Map.entry(
              "two-topics",
              Map.of("/*before*/", "events = events.union(Topics.read(flink, \"notes\", false));")),
          Map.entry("added-topic", Map.of("flink, \"events\"", "flink, \"events,events-eu\"")),
          Map.entry(
              "earlier",
              Map.of(
                  "Topics.read(flink, \"events\", false)",
                  "Topics.read(flink, \"events\", \"earliest\", Topics.watermarks(false).withTimestampAssigner((row, none) -> row.time - 60_000))")),
          Map.entry("unused-record", withRecord("")),
          Map.entry("record-in-state", withRecord(WITH_MAP)),
          Map.entry(
              "record-in-field",
              withRecord(
                  "events = events.union(events.map(row -> new Box()).filter(box -> false).map(box -> new Row()));")),
          Map.entry("launched", launching("throw new IllegalStateException(\"No desk.\");")),
          Map.entry(
              "launched-sql", launching("Class.forName(\"org.apache.flink.table.api.Table\");")),
          Map.entry(
              "reads-its-stamp",
              Map.of(
                  "/*before*/",
                  "var stamp = new java.util.Properties(); stamp.load(ReleasedJob.class.getResourceAsStream(\"/build.properties\")); Integer.parseInt(stamp.getProperty(\"build.number\"));")),
          Map.entry("clocked", Map.of("/*before*/", CLOCKED)),
          Map.entry("by-card", byCard("")),
          Map.entry("by-wider-card", byCard("ACCOUNT,")),
          Map.entry("map", Map.of("/*before*/", WITH_MAP)),
          Map.entry(
              "wider-map-key", Map.of("/*before*/", WITH_MAP, "/*field*/", "public long added;")),
          Map.entry(
              "reshaped",
              Map.of(
                  "/*field*/", "public long added;",
                  "/*before*/", "events = events.rebalance().map(Row::copy).setParallelism(2);",
                  "/*after*/", "totals = totals.keyBy(row -> row.key).map(Row::copy);")),
          Map.entry("window-uid", Map.of("uid(\"minute\")", "uid(\"by-minute\")")),
          Map.entry("wrong", Map.of("+= row.amount;", "+= row.amount + 1;")),
          Map.entry(
              "wrong-by-option",
              Map.of(
                  "/*before*/",
                  "if (arguments.length > 0) events = events.filter(row -> row.amount > 0);")),
          Map.entry(
              "uid-from-outside",
              Map.of(
                  "uid(\"minute\")",
                  "uid(System.getenv(\"UID\") + System.getProperty(\"uid\") + java.nio.file.Files.readString(java.nio.file.Path.of(\"/uid\")))")),
          Map.entry(
              "uid-from-environment", Map.of("uid(\"minute\")", "uid(System.getenv(\"UID\"))")),
          Map.entry(
              "read-twice",
              Map.of(
                  "/*before*/", "events = events.union(Topics.read(flink, \"events\", false));")),
          Map.entry(
              "own-producer",
              Map.of(
                  "/*field*/",
                  "static Object open() { return new org.apache.kafka.clients.producer.KafkaProducer<>(java.util.Map.of()); }")),
          Map.entry("doubled", Map.of("+= row.amount;", "+= 2 * row.amount;")),
          Map.entry(
              "doubled-uid",
              Map.of(
                  "+= row.amount;", "+= 2 * row.amount;", "uid(\"minute\")", "uid(\"by-minute\")")),
          Map.entry(
              "doubled-sink-uid",
              Map.of(
                  "+= row.amount;", "+= 2 * row.amount;", "uid(\"results\")", "uid(\"by-card\")")),
          Map.entry(
              "doubled-renamed-map",
              Map.of(
                  "+= row.amount;",
                  "+= 2 * row.amount;",
                  "/*before*/",
                  WITH_MAP,
                  "\"seen\"",
                  "\"noted\"")),
          Map.entry("longer", Map.of("ofMinutes(1)", "ofMinutes(2)")),
          Map.entry(
              "longer-uid",
              Map.of("ofMinutes(1)", "ofMinutes(2)", "uid(\"minute\")", "uid(\"by-minute\")")),
          Map.entry("relaying", Map.of("/*after*/", RELAY)),
          Map.entry("relaying-coded", Map.of("/*after*/", RELAY, "/*field*/", CODEC)),
          Map.entry(
              "real-keys",
              Map.of(
                  "sum.amount +=",
                  "if (!row.key.startsWith(\"real-\")) throw new IllegalStateException(); sum.amount +=")),
          Map.entry("balance-in-state", withBalance("state.value()")),
          Map.entry("balance-in-a-field", withBalance("balances.get(key)")),
          Map.entry("sent-in-cents", sending(1)),
          Map.entry("sent-in-mills", sending(10)),
          Map.entry("credits", refusing("< 0")),
          Map.entry("debits", refusing("> 0")),
          Map.entry(
              "relaying-uid", Map.of("/*after*/", RELAY, "uid(\"minute\")", "uid(\"by-minute\")")),
          Map.entry("chained", Map.of(".uid(\"minute\")", ".map(Row::copy).setParallelism(3)")),
          Map.entry("map-by-option", Map.of("/*before*/", "if (arguments.length > 0) " + WITH_MAP)),
          Map.entry("source-uid", Map.of("setUid(\"events\")", "setUid(\"kafka\")")),
          Map.entry("field-type", Map.of("public long amount;", "public int amount;")));

  private static final String SPEC =
      """
      pipeline:
        name: released
        engine: flink
        flink-version: '%1$s'
        jars: ['%2$s', '%3$s', '%4$s']
        entry-point: dev.tidemark.dist.flink.jobs.ReleasedJob
        parallelism: 3
        %5$s
      workload: {events: 2_000, keys: 20, span: 30m}
      contract:
        inputs:
          events: {key: key, time: time, fields: {amount: long -50..100}, watermarks: {disorder: 5s, idleness: 2m}}
        window: {tumbling: 1m, late: dropped}
        outputs:
          results:
            fields: {key: key, start: window.start, amount: sum(amount), time: ignored, count: ignored, end: ignored, rate: ignored}
      faults: {checkpoints: 6}
      """;

  private final Path folder;
  private final String flink;

  public Releases(Path folder, String flink) {
    this.folder = folder;
    this.flink = flink;
  }

  /** The spec of a release, which may name the first as its previous one. */
  public Path spec(String release, boolean afterFirst) throws Exception {
    return spec(release, afterFirst ? "first" : "");
  }

  /** The same, with any previous release, or an empty name for none. */
  Path spec(String release, String before) throws Exception {
    String lender = flink.equals("1.20") ? "flink-json" : "flink-risk";
    Path connector = Examples.file(lender, "target/" + lender + ".jar");
    Path guard = Examples.file("flink-risk", "target/flink-risk.jar");
    String previous =
        !before.isEmpty()
            ? "previous: {jars: ['%s', '%s', '%s']}".formatted(jar(before), connector, guard)
            : "";
    return Files.writeString(
        folder.resolve(release + ".yaml"),
        SPEC.formatted(flink, jar(release), connector, guard, previous));
  }

  private Path jar(String release) throws Exception {
    String source = SOURCE;
    for (Map.Entry<String, String> change : CHANGES.get(release).entrySet()) {
      source = source.replace(change.getKey(), change.getValue());
    }
    Path place = Files.createDirectories(folder.resolve(release));
    Path file = Files.writeString(place.resolve("ReleasedJob.java"), source);
    Path jar = HostedJob.pack(place);
    String classPath = System.getProperty("java.class.path");
    run("javac", "-proc:none", "-cp", classPath, "-d", place.toString(), file.toString());
    run("jar", "uf", jar.toString(), "-C", place.toString(), "dev");
    return jar;
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
