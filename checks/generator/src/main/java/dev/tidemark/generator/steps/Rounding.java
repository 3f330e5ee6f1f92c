package dev.tidemark.generator.steps;

import static dev.tidemark.generator.job.Yaml.section;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Source;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.job.WindowForm;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds {@code worth}, a rounded product of two fields. */
public record Rounding(List<String> of, RoundingMode mode, int digits) implements Step {
  static Rounding draw(Dice dice, Source source, boolean inSql, String... of) {
    RoundingMode mode =
        inSql
            ? RoundingMode.HALF_UP
            : dice.oneOf(RoundingMode.HALF_UP, RoundingMode.HALF_EVEN, RoundingMode.DOWN);
    return new Rounding(List.of(of), mode, dice.between(0, source.wide() ? 3 : 1));
  }

  @Override
  public String terms(Job job) {
    return "round of=%s mode=%s digits=%s".formatted(String.join(",", of), mode, digits);
  }

  @Override
  public @Nullable String select(Relation from) {
    String function = mode == RoundingMode.HALF_UP ? "ROUND" : "TRUNCATE";
    return mode == RoundingMode.HALF_EVEN
        ? null
        : "SELECT *, " + call(function) + " AS worth FROM " + from.name();
  }

  private String call(String function) {
    return function + "(" + String.join(" * ", of) + ", " + digits + ")";
  }

  private String formula() {
    return call(
        switch (mode) {
          case HALF_UP -> "round";
          case HALF_EVEN -> "round_even";
          default -> "trunc";
        });
  }

  @Override
  public Map<String, Object> stage(Job job, List<Column> given) {
    return section("fields", section("worth", formula()));
  }

  @Override
  public boolean addTo(WindowForm form) {
    form.formulas.put("worth", formula());
    return true;
  }

  @Override
  public List<Column> columnsAfter(List<Column> given) {
    return Column.plus(given, Column.decimal("worth", 18, digits));
  }

  @Override
  public List<Variant> variants(Job job) {
    RoundingMode other = job.inSql() ? RoundingMode.DOWN : RoundingMode.HALF_EVEN;
    Step twin =
        new Rounding(of, mode == RoundingMode.HALF_UP ? other : RoundingMode.HALF_UP, digits);
    return List.of(new Variant("rounding", Boundary.VALUE, twin));
  }
}
