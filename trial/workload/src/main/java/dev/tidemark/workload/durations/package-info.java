/** Whether a trial's input has put the contract's durations to the test. */
@NullMarked
package dev.tidemark.workload.durations;

import org.jspecify.annotations.NullMarked;
