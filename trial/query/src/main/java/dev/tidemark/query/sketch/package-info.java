/** Redraws a query as stages, so that inputs can be aimed at its comparisons and roundings. */
@NullMarked
package dev.tidemark.query.sketch;

import org.jspecify.annotations.NullMarked;
