package org.apache.flink.connector.jdbc;

/** Has the fields of the connector's class, which this module does not depend on. */
public final class JdbcExecutionOptions {
  public int batchSize = 500;
  public long batchIntervalMs = 200;
}
