package dev.tidemark.spec.sql;

import dev.tidemark.spec.sql.Statement.Kind;
import java.util.List;

/** The SQL client submits a job for each INSERT, query and statement set. A trial runs one. */
final class OneJob {
  private OneJob() {}

  static void require(Script script, List<Statement> statements) {
    Statement job = null;
    boolean inSet = false;
    for (Statement each : statements) {
      Kind kind = each.kind();
      if (inSet) {
        inSet = kind != Kind.END_SET;
        if (inSet && kind != Kind.INSERT) {
          throw script.error(each.line(), "a statement set holds only INSERTs, up to its END;");
        }
      } else if (kind == Kind.QUERY) {
        throw script.error(
            each.line(), "this query writes no table. Make it an INSERT, or remove it");
      } else if (kind == Kind.INSERT || kind == Kind.BEGIN_SET || fillsATable(each)) {
        if (job != null) {
          throw script.error(
              each.line(),
              "this submits a second job after that of line %d, and a trial runs one. Put the INSERTs in one EXECUTE STATEMENT SET, or give each a script and a spec"
                  .formatted(job.line()));
        }
        job = each;
        inSet = kind == Kind.BEGIN_SET;
      }
    }
    if (job != null && inSet) {
      throw script.error(job.line(), "this statement set has no END;");
    }
  }

  static boolean fillsATable(Statement statement) {
    Cursor cursor = statement.cursor();
    boolean isTable = cursor.creates("TABLE");
    while (isTable && cursor.hasMore() && !cursor.peek().is("AS")) {
      cursor.skip();
    }
    return isTable && cursor.hasMore();
  }
}
