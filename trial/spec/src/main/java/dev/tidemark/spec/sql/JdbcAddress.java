package dev.tidemark.spec.sql;

import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What a JDBC address says about the data, whichever server has it. */
final class JdbcAddress {
  private static final Pattern PARAMETER =
      Pattern.compile("[?&;:]([\\w.-]+)=(\\{[^}]*}|[^&;]*)(;$)?");

  private static final Pattern TUNING =
      Pattern.compile(
          "(?i).*(timeout|keepalive|reconnect|cache(?![_.-]?(name|id))|(trust|key).?store|certificate).*"
              + "|rewriteBatched\\w+|useServerPrepStmts|useCursorFetch|useCompression|default(Row)?FetchSize"
              + "|prepareThreshold|allowPublicKeyRetrieval|encrypt|integratedSecurity"
              + "|applicationName|serverName|portNumber|instanceName|targetServerType|loadBalanceHosts");

  private JdbcAddress() {}

  /**
   * With its dialect, its database, and the parameters that are neither tuning nor {@code free}.
   */
  static String agreedPart(String address, Predicate<String> free) {
    String parameters =
        PARAMETER
            .matcher(address)
            .results()
            .filter(each -> !free.or(TUNING.asMatchPredicate()).test(each.group(1)))
            .map(JdbcAddress::spelled)
            .sorted()
            .collect(Collectors.joining("&"));
    String database =
        PARAMETER
            .matcher(address)
            .replaceAll("")
            .replaceFirst("^(jdbc:oracle:\\w+:).*@", "$1@")
            .replaceFirst("//(.*@)?[^/]*", "//host")
            .replaceFirst("@[\\w.-]+(:\\d+|(?=/))", "@host")
            .replaceAll("(?i)\\(\\s*(HOST|PORT)\\s*=[^)]*\\)", "");
    return parameters.isEmpty() ? database : database + "?" + parameters;
  }

  private static String spelled(MatchResult parameter) {
    return parameter.group(1) + "=" + parameter.group(2);
  }
}
