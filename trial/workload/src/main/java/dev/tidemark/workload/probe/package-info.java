/** Makes a copy of a user's model that tells of each comparison of numbers. It judges no job. */
@NullMarked
package dev.tidemark.workload.probe;

import org.jspecify.annotations.NullMarked;
