package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SQL totals each card, and the job's own sink writes the changes. The contract is 'compare'. */
class NeedlessDeletesIT {
  private static final String SPEC =
      """
      pipeline: {name: totals, engine: flink, jars: [job.jar, '%s'], entry-point: Totals}
      workload: {events: 300, keys: 10, span: 10m}
      faults: {checkpoints: 5, search: none}
      contract:
        inputs:
          payments: {key: card, fields: {cents: long 1..5_000}}
        compare: fault-free
        outputs:
          out: {guarantee: upsert, key: card}
      """;

  private static final String JOB =
      """
      import java.sql.*;
      import java.util.Arrays;
      import org.apache.flink.api.connector.sink2.*;
      import org.apache.flink.connector.base.DeliveryGuarantee;
      import org.apache.flink.connector.kafka.sink.*;
      import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
      import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
      import org.apache.flink.types.*;
      import org.apache.kafka.clients.producer.ProducerRecord;

      public class Totals {
        static boolean retracts(Row row) {
          return row.getKind() == RowKind.UPDATE_BEFORE || row.getKind() == RowKind.DELETE;
        }

        record ToTopic(String topic) implements KafkaRecordSerializationSchema<Row> {
          public ProducerRecord<byte[], byte[]> serialize(Row row, KafkaSinkContext context, Long time) {
            String json = "{\\"card\\": \\"" + row.getField(0) + "\\", \\"cents\\": " + row.getField(1) + "}";
            return new ProducerRecord<>(topic, row.getField(0).toString().getBytes(), retracts(row) ? null : json.getBytes());
          }
        }

        static Sink<Row> topic(String name) {
          return KafkaSink.<Row>builder().setBootstrapServers("k:9092").setRecordSerializer(new ToTopic(name))
              .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE).setTransactionalIdPrefix(name).build();
        }

        record ToTable(boolean together) implements Sink<Row> {
          public SinkWriter<Row> createWriter(WriterInitContext context) throws java.io.IOException {
            try {
              Connection database = DriverManager.getConnection("jdbc:postgresql://db/cards");
              database.setAutoCommit(!together);
              return new Writer(database);
            } catch (SQLException e) {
              throw new java.io.IOException(e);
            }
          }
        }

        record Writer(Connection database) implements SinkWriter<Row> {
          public void write(Row row, Context context) throws java.io.IOException {
            String sql = retracts(row) ? "DELETE FROM totals WHERE card = ? AND cents = ?"
                : "INSERT INTO totals VALUES (?, ?) ON CONFLICT (card) DO UPDATE SET cents = EXCLUDED.cents";
            try (PreparedStatement statement = database.prepareStatement(sql)) {
              statement.setObject(1, row.getField(0));
              statement.setObject(2, row.getField(1));
              statement.executeUpdate();
              if (!database.getAutoCommit() && !retracts(row)) {
                database.commit();
              }
            } catch (SQLException e) {
              throw new java.io.IOException(e);
            }
          }

          public void flush(boolean end) {}

          public void close() throws SQLException {
            database.close();
          }
        }

        public static void main(String[] arguments) throws Exception {
          String way = arguments[Arrays.asList(arguments).indexOf("--way") + 1];
          StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
          flink.enableCheckpointing(10_000);
          StreamTableEnvironment tables = StreamTableEnvironment.create(flink);
          tables.executeSql("CREATE TABLE payments (card STRING, cents BIGINT) WITH ('connector' = 'kafka',"
              + " 'properties.bootstrap.servers' = 'k:9092', 'format' = 'json', 'topic' = 'payments',"
              + " 'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset')");
          tables.toChangelogStream(tables.sqlQuery("SELECT card, SUM(cents) FROM payments WHERE cents > 10 GROUP BY card"
                  + (way.contains("having") ? " HAVING SUM(cents) < 50000" : "")))
              .filter(row -> !way.contains("upserts") || row.getKind() != RowKind.UPDATE_BEFORE)
              .sinkTo(way.contains("table") ? new ToTable(way.contains("together"))
                  : topic("out"))
              .name("out");
          if (way.contains("beside")) {
            tables.toChangelogStream(tables.sqlQuery("SELECT card, COUNT(*) FROM payments GROUP BY card HAVING COUNT(*) < 999"))
                .sinkTo(topic("other")).name("other");
          }
          flink.execute();
        }
      }
      """;

  @TempDir static Path folder;

  @BeforeAll
  static void compile() throws Exception {
    TableJobs.compile(folder, "Totals", JOB, connector());
  }

  private static Path connector() {
    return Examples.file("flink-risk", "target/flink-risk.jar");
  }

  @ParameterizedTest
  @CsvSource({
    "topic, FAIL",
    "topic-upserts, PASS",
    "topic-having, PASS",
    "topic-beside-a-filtered-total, FAIL",
    "topic-having-beside-another, PASS",
    "table, FAIL",
    "table-upserts, PASS",
    "table-having, PASS",
    "table-together, PASS"
  })
  void anUpdateMustNotShowAsADelete_unlessThePlanLeavesNoChoice(String way, Outcome outcome)
      throws Exception {
    Path file = Files.writeString(folder.resolve("tidemark.yaml"), SPEC.formatted(connector()));
    List<String> sets = new ArrayList<>(List.of("pipeline.options.way=" + way));
    if (way.contains("table")) {
      sets.add("pipeline.tables.out=CREATE TABLE totals (card TEXT PRIMARY KEY, cents BIGINT)");
    }
    if (way.contains("beside")) {
      sets.add("contract.outputs.other={guarantee: upsert, key: card}");
    }
    LoadedSpec spec = SpecFile.load(file, sets);
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      Verdict verdict = Examples.verdicts(harness, 1).findFirst().orElseThrow();
      assertThat(verdict.outcome())
          .as("%s %s", verdict.reason(), verdict.findings())
          .isEqualTo(outcome);
      assertThat(verdict.findings()).allMatch(each -> each.toString().contains("sees it vanish"));
    }
  }
}
