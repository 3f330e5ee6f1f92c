package dev.tidemark.query.sql;

import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;

/** A type without its length, digits and nullness, as a {@link Form} names it. */
final class Kinds {
  static final String OPAQUE = "any";

  private Kinds() {}

  static String of(RelDataType type) {
    SqlTypeName name = type.getSqlTypeName();
    if (name.getFamily() == SqlTypeFamily.INTERVAL_DAY_TIME) {
      return "interval";
    }
    return switch (name) {
      case TINYINT, SMALLINT, INTEGER -> "int";
      case REAL -> "float";
      case CHAR, VARCHAR -> "string";
      case INTERVAL_YEAR, INTERVAL_YEAR_MONTH, INTERVAL_MONTH -> "months";
      default -> name.name().toLowerCase(Locale.ROOT);
    };
  }
}
