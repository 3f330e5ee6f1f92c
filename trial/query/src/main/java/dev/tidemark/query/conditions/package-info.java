/** A query's joins, tests of texts and limits: what the events need, and whether they had it. */
@NullMarked
package dev.tidemark.query.conditions;

import org.jspecify.annotations.NullMarked;
