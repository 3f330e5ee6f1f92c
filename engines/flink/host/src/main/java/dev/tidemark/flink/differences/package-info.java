/** What is known to differ between the Flink that runs a trial and the one that a team deploys. */
@NullMarked
package dev.tidemark.flink.differences;

import org.jspecify.annotations.NullMarked;
