/** Tells whether a job's own sink calls only what can run against files in memory. */
@NullMarked
package dev.tidemark.determinism.files;

import org.jspecify.annotations.NullMarked;
