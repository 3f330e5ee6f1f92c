package dev.tidemark.generator.mutations;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Relation;
import dev.tidemark.generator.job.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drops, repeats, changes or scrambles about one row in five, just before the sink. */
record Slip(String name, String otherField) implements Step {
  private static final int EVERY = 5;

  static Stream<Mutant> mutants(Job right) {
    String other = Column.names(right.columns()).contains("id") ? "id" : "events";
    List<String> names = new ArrayList<>(List.of("drop", "change", "swap"));
    if (!right.sink().upserts()) {
      names.add("repeat");
    } else if (!right.inSql() && right.sink().inKafka()) {
      names.add("delete-first");
    }
    return names.stream()
        .map(
            name ->
                new Mutant(
                    name,
                    right.followedBy(new Slip(name, other)),
                    Boundary.NONE,
                    name.equals("delete-first")
                        ? (its, own) -> own.rows().size() > its.rows().size()
                        : Committed::differsFrom));
  }

  @Override
  public String terms(Job job) {
    return name + " every=" + EVERY + (name.equals("swap") ? " with=" + otherField : "");
  }

  @Override
  public String select(Relation from) {
    String picked = "MOD(qty, " + EVERY + ") = 0";
    String columns =
        Column.names(from.columns()).stream()
            .map(
                column ->
                    wrong(column).equals(column)
                        ? column
                        : "IF(%s, %s, %s) AS %3$s".formatted(picked, wrong(column), column))
            .collect(Collectors.joining(", "));
    String all = "SELECT " + columns + " FROM " + from.name();
    return switch (name) {
      case "drop" -> all + " WHERE NOT " + picked;
      case "repeat" -> all + " UNION ALL " + all + " WHERE " + picked;
      default -> all;
    };
  }

  private String wrong(String column) {
    if (name.equals("change") && column.equals("qty")) {
      return "qty + 1";
    }
    if (name.equals("swap") && (column.equals("qty") || column.equals(otherField))) {
      return column.equals("qty") ? otherField : "qty";
    }
    return column;
  }
}
