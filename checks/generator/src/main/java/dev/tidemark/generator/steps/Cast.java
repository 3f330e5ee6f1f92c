package dev.tidemark.generator.steps;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Step;
import java.util.List;

/** In SQL only: adds {@code seen}, by a cast or a quotient whose type rules are easy to miss. */
public record Cast(Column column, String expression, String mistake) implements Step {
  static Cast draw(Dice dice, boolean timed) {
    if (timed && dice.percent(40)) {
      return new Cast(
          new Column("seen", "TIMESTAMP(3)", ""),
          dice.oneOf("CAST(t AS TIMESTAMP)", "CAST(t AS TIMESTAMP(3))"),
          "CAST(t AS TIMESTAMP(0))");
    }
    int digits = dice.oneOf(2, 6, 8);
    String quotient = dice.oneOf("qty", "price") + " / " + dice.oneOf("7.0", "360.0", "3600000.0");
    String type = "DECIMAL(18, " + digits + ")";
    return new Cast(
        Column.decimal("seen", 18, digits),
        "CAST(" + quotient + " AS " + type + ")",
        "CAST(TRUNCATE(" + quotient + ", " + (digits - 1) + ") AS " + type + ")");
  }

  @Override
  public String terms(Job job) {
    return "cast";
  }

  @Override
  public String select(Relation from) {
    return "SELECT *, " + expression + " AS seen FROM " + from.name();
  }

  @Override
  public List<Column> columnsAfter(List<Column> given) {
    return Column.plus(given, column);
  }

  @Override
  public List<Variant> variants(Job job) {
    return List.of(new Variant("cast", Boundary.NONE, new Cast(column, mistake, mistake)));
  }
}
