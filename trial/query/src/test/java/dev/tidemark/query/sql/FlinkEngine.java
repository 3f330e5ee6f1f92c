package dev.tidemark.query.sql;

import com.google.common.base.Throwables;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.RestOptions;
import org.apache.flink.runtime.client.JobExecutionException;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.runtime.typeutils.ExternalTypeInfo;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.utils.LogicalTypeParser;
import org.apache.flink.table.types.utils.TypeConversions;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Flink in streaming mode, on a MiniCluster. An answer is what is left of a changelog. */
final class FlinkEngine implements Engine {
  private static final int QUESTIONS_IN_A_JOB = 40;

  /** The job's functions run in this JVM, and find their question and answer here. */
  private static final List<Question> asked = new ArrayList<>();

  private static final List<Answer> answers = new ArrayList<>();

  @Override
  public List<Answer> answer(List<Question> questions) throws Exception {
    asked.clear();
    asked.addAll(questions);
    answers.clear();
    while (answers.size() < asked.size()) {
      runJob(Math.min(asked.size(), answers.size() + QUESTIONS_IN_A_JOB));
    }
    return List.copyOf(answers);
  }

  /** A job that fails is run again in halves, to find the question that is to blame. */
  private static void runJob(int end) throws Exception {
    int first = answers.size();
    Configuration settings =
        new Configuration()
            .set(RestOptions.BIND_ADDRESS, "localhost")
            .set(RestOptions.BIND_PORT, "0");
    StreamExecutionEnvironment env = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
    StreamTableEnvironment tables = StreamTableEnvironment.create(env);
    tables.getConfig().setLocalTimeZone(ZoneOffset.UTC);
    DataStream<Long> start = env.fromSequence(0, 0);
    start.sinkTo(new DiscardingSink<>());
    while (answers.size() < end) {
      try {
        answers.add(plan(answers.size(), start, tables));
      } catch (RuntimeException | AssertionError e) {
        answers.add(Answer.none(Program.reason(Throwables.getRootCause(e))));
      }
    }
    try {
      env.execute();
    } catch (JobExecutionException e) {
      answers.subList(first, end).clear();
      if (end - first == 1) {
        answers.add(Answer.none(Program.reason(Throwables.getRootCause(e))));
      } else {
        runJob((first + end) / 2);
        runJob(end);
      }
    }
  }

  private static Answer plan(int question, DataStream<Long> start, StreamTableEnvironment tables) {
    for (var table : asked.get(question).tables().entrySet()) {
      String name = table.getKey();
      DataStream<Row> rows =
          start
              .flatMap(rowsOf(question, name))
              .returns(ExternalTypeInfo.of(rowType(table.getValue())))
              .startNewChain();
      Schema.Builder schema = Schema.newBuilder();
      if (!asked.get(question).rowByRow()) {
        // With 1 ms, a session could fire just before an event that touches it.
        schema.watermark("ts", "ts - INTERVAL '0.002' SECOND");
      }
      tables.dropTemporaryView(name);
      tables.createTemporaryView(name, rows, schema.build());
    }
    var result =
        tables.sqlQuery(
            JobFunction.DECLARATION
                .matcher(asked.get(question).sql())
                .replaceAll(
                    function -> {
                      tables.executeSql(function.group());
                      return "";
                    }));
    tables
        .toChangelogStream(result, Schema.derived(), ChangelogMode.all())
        .map(change -> apply(change, answers.get(question).rows()), Types.BOOLEAN)
        .sinkTo(new DiscardingSink<>());
    List<String> types =
        result.getResolvedSchema().getColumnDataTypes().stream()
            .map(type -> Engine.type(type.toString()))
            .toList();
    return new Answer(types, new ArrayList<>(), new HashMap<>(), null);
  }

  /** The query's operator is chained to this function, so what it throws arrives here. */
  private static FlatMapFunction<Long, Row> rowsOf(int question, String table) {
    return (start, out) -> {
      List<List<@Nullable Object>> rows = asked.get(question).tables().get(table).rows();
      Map<Integer, String> failed = answers.get(question).failedRows();
      for (int place = 0; place < rows.size(); place++) {
        try {
          out.collect(Row.of(rows.get(place).toArray()));
        } catch (RuntimeException e) {
          failed.put(place, Program.reason(Throwables.getRootCause(e)));
        }
      }
    };
  }

  private static boolean apply(Row change, List<List<@Nullable Object>> rows) {
    List<@Nullable Object> row =
        IntStream.range(0, change.getArity()).mapToObj(change::getField).toList();
    return change.getKind() == RowKind.INSERT || change.getKind() == RowKind.UPDATE_AFTER
        ? rows.add(row)
        : rows.remove(row);
  }

  private static DataType rowType(Table table) {
    ClassLoader loader = FlinkEngine.class.getClassLoader();
    return DataTypes.ROW(
        table.types().entrySet().stream()
            .map(
                column ->
                    DataTypes.FIELD(
                        column.getKey(),
                        TypeConversions.fromLogicalToDataType(
                            LogicalTypeParser.parse(column.getValue(), loader))))
            .toList());
  }
}
