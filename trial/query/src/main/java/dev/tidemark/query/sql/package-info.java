/** Flink's SQL on Calcite's engine, as far as a test holds the two equal. It knows no contract. */
@NullMarked
package dev.tidemark.query.sql;

import org.jspecify.annotations.NullMarked;
