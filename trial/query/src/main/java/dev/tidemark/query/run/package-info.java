/**
 * Runs a logical plan. Each step pushes its rows to the next, and Calcite compiles only the
 * expressions.
 *
 * <p>A step that must see all rows of a key puts them in {@link Buckets}, whose bytes go to a file
 * once the {@link Shelf} is full. So it needs room for one bucket, and never for a table. Every
 * limit is a constant, so neither the rows nor their order depend on the heap.
 */
@NullMarked
package dev.tidemark.query.run;

import org.jspecify.annotations.NullMarked;
