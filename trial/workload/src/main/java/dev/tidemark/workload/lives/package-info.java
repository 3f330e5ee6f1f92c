/** Makes the events of an input the steps of lives, such as those of orders. */
@NullMarked
package dev.tidemark.workload.lives;

import org.jspecify.annotations.NullMarked;
