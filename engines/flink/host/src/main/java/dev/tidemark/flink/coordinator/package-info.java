/** Runs Flink's source coordinators, and carries their events, on the trial's one thread. */
@NullMarked
package dev.tidemark.flink.coordinator;

import org.jspecify.annotations.NullMarked;
