/** Runs the project's right jobs on new seeds, to find a false alarm before a user does. */
@NullMarked
package dev.tidemark.bench.sweep;

import org.jspecify.annotations.NullMarked;
