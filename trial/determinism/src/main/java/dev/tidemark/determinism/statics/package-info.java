/**
 * The rule for a job's static fields: one that is not inert, and that a task touches, bars a pass.
 */
@NullMarked
package dev.tidemark.determinism.statics;

import org.jspecify.annotations.NullMarked;
