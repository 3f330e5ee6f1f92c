/** The work that a job's tasks hand to executors, which runs after they have gone on. */
@NullMarked
package dev.tidemark.determinism.pools;

import org.jspecify.annotations.NullMarked;
