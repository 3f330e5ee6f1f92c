/**
 * The rule that says when a failure is the job's and not a machine's. It reads no clock and no
 * state, and knows nothing of the fleet.
 */
@NullMarked
package dev.tidemark.coordinator.confirmation;

import org.jspecify.annotations.NullMarked;
