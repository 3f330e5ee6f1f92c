package com.mysql.cj.jdbc;

import dev.tidemark.flink.jdbc.JdbcBinding;
import java.io.PrintWriter;
import java.io.Serializable;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Properties;
import java.util.logging.Logger;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import org.jspecify.annotations.Nullable;

/** Takes the place of the driver's class of this name. */
public class MysqlXADataSource implements XADataSource, Serializable {
  private static final long serialVersionUID = 1;

  private String url = "";

  public void setUrl(String given) {
    url = given;
  }

  public void setURL(String given) {
    url = given;
  }

  public void setUser(String user) {}

  public void setPassword(String password) {}

  public void setServerName(String host) {}

  public void setPort(int port) {}

  public void setPortNumber(int port) {}

  public void setDatabaseName(String database) {}

  @Override
  public XAConnection getXAConnection() throws SQLException {
    return JdbcBinding.connect(url, new Properties()).xaConnection();
  }

  @Override
  public XAConnection getXAConnection(String user, String password) throws SQLException {
    return getXAConnection();
  }

  @Override
  public @Nullable PrintWriter getLogWriter() {
    return null;
  }

  @Override
  public void setLogWriter(PrintWriter log) {}

  @Override
  public void setLoginTimeout(int seconds) {}

  @Override
  public int getLoginTimeout() {
    return 0;
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    throw new SQLFeatureNotSupportedException();
  }
}
