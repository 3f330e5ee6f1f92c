package com.example.relay;

import com.example.spending.Payment;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.PreparedStatement;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.functions.sink.RichSinkFunction;

/** Inserts each row over a connection from HikariCP, which rolls back what was not committed. */
@SuppressWarnings({"deprecation", "NullAway.Init"})
final class PooledInserts extends RichSinkFunction<String> {
  private static final long serialVersionUID = 1;

  private final String url;
  private final boolean commits;
  private transient HikariDataSource pool;
  private transient ObjectMapper json;

  PooledInserts(String url, boolean commits) {
    this.url = url;
    this.commits = commits;
  }

  @Override
  public void open(OpenContext context) {
    HikariConfig settings = new HikariConfig();
    if (url.startsWith("jdbc:postgresql")) {
      settings.setDriverClassName("org.postgresql.Driver");
    }
    settings.setJdbcUrl(url);
    settings.setMaximumPoolSize(2);
    settings.setAutoCommit(commits);
    pool = new HikariDataSource(settings);
    json = new ObjectMapper();
  }

  @Override
  public void invoke(String row, Context context) throws Exception {
    Payment payment = json.readValue(row, Payment.class);
    try (Connection connection = pool.getConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO relayed VALUES (?, ?, ?)")) {
      insert.setString(1, payment.card);
      insert.setLong(2, payment.time);
      insert.setLong(3, payment.cents);
      insert.executeUpdate();
    }
  }

  @Override
  public void close() {
    if (pool != null) {
      pool.close();
    }
  }
}
