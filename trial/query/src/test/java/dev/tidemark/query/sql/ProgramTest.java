package dev.tidemark.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ProgramTest {
  @Test
  void aFailureIsNamedByItsCauseAndNotByItsPlan() {
    Exception unimplemented = new IllegalStateException("Unable to implement EnumerableCalc(\n...");
    unimplemented.addSuppressed(new RuntimeException(new RuntimeException("no such method")));
    Exception wrapped =
        new SQLException("Error while preparing plan [LogicalProject(\n...]", unimplemented);

    assertThat(Program.reason(wrapped)).isEqualTo("no such method");
  }
}
