package dev.tidemark.flink.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which values a column takes, and which row an upsert meets, here and on PostgreSQL. */
class PostgresBindingFidelityTest {
  private static final Timestamp ODD = Timestamp.from(Instant.parse("2026-01-31T12:00:00.789Z"));

  /** H2 by itself takes them for a number or for JSON. */
  private static final byte[] BYTES = "12345678".getBytes(UTF_8);

  private static RealPostgres postgres;

  private interface Binder {
    void bind(PreparedStatement statement) throws SQLException;
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    postgres = new RealPostgres(folder);
  }

  @AfterAll
  static void stop() throws Exception {
    if (postgres != null) {
      postgres.close();
    }
  }

  private static Map<String, Binder> binders() throws IllegalAccessException {
    Map<String, Binder> all = new LinkedHashMap<>();
    Set<String> types =
        Set.of(
            "BIGINT INTEGER SMALLINT TINYINT REAL DOUBLE FLOAT NUMERIC DECIMAL CHAR VARCHAR LONGVARCHAR BOOLEAN BIT DATE TIME TIMESTAMP TIMESTAMP_WITH_TIMEZONE BINARY VARBINARY LONGVARBINARY OTHER NULL"
                .split(" "));
    for (var field : Types.class.getFields()) {
      int type = field.getInt(null);
      if (types.contains(field.getName())) {
        all.put("setNull " + field.getName(), to -> to.setNull(1, type));
        all.put("null as " + field.getName(), to -> to.setObject(1, null, type));
      }
    }
    for (String name :
        "int8,INT8,int4,int,integer,bigint,smallint,boolean,decimal,real,double precision,character varying,timestamp with time zone,numeric,float8,text,varchar,bool,date,timestamp,timestamptz,bytea,uuid,jsonb"
            .split(",", -1)) {
      all.put("null of " + name, to -> to.setNull(1, Types.OTHER, name));
    }
    all.put("bytes", to -> to.setBytes(1, BYTES));
    all.put("stream", to -> to.setBinaryStream(1, new ByteArrayInputStream(BYTES), BYTES.length));
    all.put("no string", to -> to.setString(1, null));
    all.put("no decimal", to -> to.setBigDecimal(1, null));
    all.put("no bytes", to -> to.setBytes(1, null));
    all.put("no date", to -> to.setDate(1, null));
    all.put("no timestamp", to -> to.setTimestamp(1, null));
    all.put("no object", to -> to.setObject(1, null));
    all.put("boolean", to -> to.setBoolean(1, true));
    all.put("boolean as an integer", to -> to.setObject(1, true, Types.INTEGER));
    all.put("integer as a boolean", to -> to.setObject(1, 1, Types.BOOLEAN));
    all.put("long as text", to -> to.setObject(1, 1L, Types.VARCHAR));
    return all;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bigint",
        "numeric(12,2)",
        "text",
        "boolean",
        "date",
        "timestamptz",
        "bytea",
        "uuid",
        "jsonb"
      })
  void aNullOrABooleanHasTheTypeThatWasBound(String column) throws Exception {
    compare("total " + column, "INSERT INTO totals VALUES (?)", binders(), 1);
  }

  static Stream<Arguments> keys() {
    Binder none = to -> to.setNull(1, Types.OTHER);
    Binder odd = to -> to.setTimestamp(1, ODD);
    return Stream.of(
        arguments("text, UNIQUE NULLS NOT DISTINCT (card, part)", none),
        arguments("text, UNIQUE (card, part)", none),
        arguments("timestamp(0) with time zone, UNIQUE (card, part)", odd),
        arguments("timestamp(1), UNIQUE (card, part)", odd),
        arguments("timestamptz(2), UNIQUE (card, part)", odd),
        arguments("date, UNIQUE (card, part)", odd),
        arguments(
            "time(0), UNIQUE (card, part)",
            (Binder) to -> to.setObject(1, LocalTime.of(1, 2, 3, 700_000_000))),
        arguments("char(5), UNIQUE (card, part)", (Binder) to -> to.setString(1, "ab")),
        arguments("numeric(5,1), UNIQUE (card, part)", (Binder) to -> to.setDouble(1, 1.26)));
  }

  @ParameterizedTest
  @MethodSource("keys")
  void anUpsertMeetsTheRowThatItsIndexWould(String rest, Binder part) throws Exception {
    compare(
        "card int, total int, part " + rest,
        "INSERT INTO totals (card, total, part) VALUES (1, 1, ?) ON CONFLICT (card, part) DO UPDATE SET total = 2 WHERE totals.total = 1",
        Map.of("part", part),
        3);
  }

  private static void compare(String columns, String sql, Map<String, Binder> binders, int times)
      throws SQLException {
    String table = "CREATE TABLE totals (" + columns + ")";
    Database database = new Database(Dialect.POSTGRESQL, Map.of("totals", table), all -> Set.of());
    Connection simulated = new Session(new VisibleRows().task(), database).connection();
    try (Connection real = DriverManager.getConnection(postgres.url());
        Statement admin = real.createStatement()) {
      admin.execute("DROP TABLE IF EXISTS totals; " + table);

      assertThat(replies(simulated, sql, binders, times))
          .containsExactlyElementsOf(replies(real, sql, binders, times));
    }
  }

  private static List<String> replies(
      Connection connection, String sql, Map<String, Binder> binders, int times) {
    List<String> replies = new ArrayList<>();
    binders.forEach(
        (name, binder) -> {
          for (int left = times; left > 0; left--) {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
              binder.bind(statement);
              replies.add(name + ": " + statement.executeUpdate());
            } catch (SQLException e) {
              replies.add(name + ": " + e.getSQLState());
            }
          }
        });
    return replies;
  }
}
