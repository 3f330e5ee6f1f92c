/** Plants mistakes in the tree of a query, and spells each result as SQL again. */
@NullMarked
package dev.tidemark.query.mutants;

import org.jspecify.annotations.NullMarked;
