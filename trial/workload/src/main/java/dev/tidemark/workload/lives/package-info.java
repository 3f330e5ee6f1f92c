/** Makes the events of an input the steps of lives, or copies of a sample. */
@NullMarked
package dev.tidemark.workload.lives;

import org.jspecify.annotations.NullMarked;
