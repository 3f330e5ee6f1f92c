package dev.tidemark.dist.flink.jobs;

import java.util.HashSet;
import java.util.Set;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Passes on the first event with each id, which is its {@code count}. With {@code --checks} it
 * throws on a key or an id that no producer would make.
 */
public final class IdsJob {
  private IdsJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    String checks = options.get("checks", "");
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    Topics.write(
        Topics.read(flink, "events", false)
            .map(row -> checked(row, checks))
            .keyBy(row -> row.count)
            .process(new FirstOfEach(options.has("forgets")))
            .uid("first"),
        "results");
    flink.execute();
  }

  private static Row checked(Row row, String checks) {
    boolean sound =
        switch (checks) {
          case "check-digit" -> Long.parseLong(row.key.substring(1)) % 97 == 1;
          case "width" -> row.key.length() == 4;
          case "range" -> row.count >= 1_000_000_000L;
          case "amount" -> row.amount < 3;
          default -> true;
        };
    if (!sound) {
      throw new IllegalArgumentException("no such record: " + row.key);
    }
    return row;
  }

  private static final class FirstOfEach extends KeyedProcessFunction<Long, Row, Row> {
    private static final long serialVersionUID = 1;

    private final boolean forgets;
    private final Set<Long> inAField = new HashSet<>();

    FirstOfEach(boolean forgets) {
      this.forgets = forgets;
    }

    @Override
    public void processElement(
        Row row, KeyedProcessFunction<Long, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      ValueState<Boolean> seen =
          getRuntimeContext().getState(new ValueStateDescriptor<>("seen", Boolean.class));
      if (forgets ? inAField.add(row.count) : seen.value() == null) {
        out.collect(row);
      }
      seen.update(true);
    }
  }
}
