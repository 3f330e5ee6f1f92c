package dev.tidemark.query.conditions;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.jspecify.annotations.Nullable;

/**
 * A part of a query, changed so that it has a row exactly if the events put one of the query's
 * conditions to the test.
 *
 * @param condition as a line of {@code assume} names it
 * @param missed what it means if there is no row, and the cure
 * @param owedBy the inputs that must be generated for a run to owe a row; null if none does
 */
public record Witness(
    String condition, String missed, @Nullable List<String> owedBy, RelNode plan) {}
