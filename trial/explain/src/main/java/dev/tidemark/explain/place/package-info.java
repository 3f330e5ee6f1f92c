/**
 * Finds the line or the clause at fault, by running the smallest case on changed copies of a job.
 */
@NullMarked
package dev.tidemark.explain.place;

import org.jspecify.annotations.NullMarked;
