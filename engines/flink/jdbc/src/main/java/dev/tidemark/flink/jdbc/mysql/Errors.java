package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.sim.spi.EngineFailure;
import java.sql.DataTruncation;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLRecoverableException;
import java.sql.SQLSyntaxErrorException;

/** The server's errors, in the classes in which the driver throws them, and our own refusals. */
final class Errors {
  static final int LOCK_WAIT = 1205;

  private static final class Truncation extends DataTruncation {
    private static final long serialVersionUID = 1;

    private final String reason;
    private final int code;

    Truncation(String reason, int code) {
      super(0, false, false, 0, 0);
      this.reason = "Data truncation: " + reason;
      this.code = code;
    }

    @Override
    public String getMessage() {
      return reason;
    }

    @Override
    public int getErrorCode() {
      return code;
    }
  }

  private Errors() {}

  static EngineFailure refusal(Object what) {
    return new EngineFailure("The simulated MySQL does not take " + what + ".");
  }

  static void require(boolean condition, Object otherwise) {
    if (!condition) {
      throw refusal(otherwise);
    }
  }

  static SQLException broken(String reason) {
    return new SQLRecoverableException("Communications link failure: " + reason, "08S01");
  }

  static SQLException closed() {
    return new SQLNonTransientConnectionException(
        "No operations allowed after connection closed.", "08003");
  }

  static SQLException duplicate(String key) {
    return new SQLIntegrityConstraintViolationException(
        "Duplicate entry for key '" + key + "'", "23000", 1062);
  }

  static SQLException isNull(String column) {
    return new SQLIntegrityConstraintViolationException(
        "Column '" + column + "' cannot be null", "23000", 1048);
  }

  static SQLException ambiguous(String column) {
    return new SQLIntegrityConstraintViolationException(
        "Column '" + column + "' in field list is ambiguous", "23000", 1052);
  }

  static SQLException noDefault(String column) {
    return new SQLException("Field '" + column + "' doesn't have a default value", "HY000", 1364);
  }

  static SQLException violates(String check) {
    return new SQLException("Check constraint '" + check + "' is violated.", "HY000", 3819);
  }

  static SQLException noNumber(String text, String column) {
    return new SQLException(
        "Incorrect value: '%s' for column '%s'".formatted(text, column), "HY000", 1366);
  }

  static SQLException reserved(String word) {
    return new SQLSyntaxErrorException(
        "You have an error in your SQL syntax near '" + word + "', a reserved word", "42000", 1064);
  }

  static SQLException unknownColumn(String name) {
    return new SQLSyntaxErrorException("Unknown column '" + name + "'", "42S22", 1054);
  }

  static SQLException valueCount() {
    return new SQLException("Column count doesn't match value count", "21S01", 1136);
  }

  static SQLException outOfRange(String column) {
    return new Truncation("Out of range value for column '" + column + "'", 1264);
  }

  static SQLException tooLong(String column) {
    return new Truncation("Data too long for column '" + column + "'", 1406);
  }

  static SQLException noTime(Object value, String column) {
    return new Truncation(
        "Incorrect datetime value: '%s' for column '%s'".formatted(value, column), 1292);
  }

  static SQLException noJson(String column) {
    return new Truncation("Invalid JSON text in value for column '" + column + "'", 3140);
  }

  static SQLException overflow() {
    return new Truncation("BIGINT value is out of range", 1690);
  }

  static SQLException divisionByZero() {
    return new Truncation("Division by 0", 1365);
  }
}
