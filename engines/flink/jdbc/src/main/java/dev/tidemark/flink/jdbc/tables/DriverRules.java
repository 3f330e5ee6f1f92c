package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.flink.bind.SettingRules;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;

/** What a trial makes of a driver's settings, from its URL or beside it. */
public final class DriverRules {
  public static final String ISOLATION = "transaction-isolation";
  public static final String PREPARES_ON_SERVER = "useServerPrepStmts";
  public static final String SYNCHRONOUS_COMMIT = "synchronous_commit";
  public static final String UNLOGGED = "unlogged";
  public static final String ZONE = "connectionTimeZone";
  public static final String OLDER_ZONE = "serverTimezone";
  public static final String REWRITES = "rewriteBatchedStatements";

  public static final SettingRules RULES =
      new SettingRules()
          .harmless(
              "it says where and as whom to connect",
              "user",
              "password",
              "ssl*",
              "useSSL",
              "requireSSL",
              "verifyServerCertificate",
              "allowPublicKeyRetrieval",
              "channelBinding",
              "gssEncMode",
              "targetServerType",
              "loadBalanceHosts",
              "currentSchema",
              "ApplicationName",
              "logger*")
          .harmless(
              "a request may already fail, or get no reply",
              "connectTimeout",
              "loginTimeout",
              "socketTimeout",
              "tcpKeepAlive")
          .harmless(
              "it bears only on speed",
              "prepareThreshold",
              "preparedStatementCache*",
              "cachePrepStmts",
              "prepStmtCache*",
              "defaultRowFetchSize")
          .notModelled(
              "a crash of the database could lose committed rows",
              Set.of(),
              SYNCHRONOUS_COMMIT,
              UNLOGGED)
          .notModelled(
              "a batch becomes one statement, which may not change a row twice",
              Set.of("false"),
              "reWriteBatchedInserts")
          .notModelled(
              "a transaction would outlive a statement that fails", Set.of("never"), "autosave")
          .notModelled(
              "transactions that meet could fail to serialize",
              Set.of(String.valueOf(java.sql.Connection.TRANSACTION_READ_COMMITTED)),
              ISOLATION)
          .notModelled(
              "text could be changed on its way", Set.of("UTF-8", "utf8"), "characterEncoding")
          .notModelled("text could be changed on its way", Set.of("true"), "useUnicode")
          .modelled("it decides which columns take text", "stringtype")
          .modelled("a parameter keeps its type", PREPARES_ON_SERVER)
          .modelled("an instant is written in that zone", ZONE, OLDER_ZONE)
          .modelled("a batch is atomic", REWRITES);

  private DriverRules() {}

  public static Map<String, String> settingsOf(String url, Properties beside) {
    Map<String, String> settings = new TreeMap<>();
    beside.stringPropertyNames().forEach(key -> settings.put(key, beside.getProperty(key)));
    int query = url.indexOf('?');
    for (String pair : query < 0 ? new String[0] : url.substring(query + 1).split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (!parts[0].isEmpty()) {
        settings.put(parts[0], parts.length == 1 ? "" : parts[1]);
      }
    }
    return settings;
  }
}
