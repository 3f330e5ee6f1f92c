/**
 * Aims a few events of each trial at the contract's boundaries in value.
 *
 * <ol>
 *   <li>{@link Steps} turns any contract into one list of {@link Step}s, and {@link Aims} works out
 *       from the fields' ranges which of their comparisons and roundings can be met.
 *   <li>For each seed, {@link Aimer} takes a few {@link Slice}s of event time. A slice computes the
 *       steps' records from the seed's real events, as a job would if nothing were late.
 *   <li>A {@link Search} picks one record, and turns the {@link Knob}s of the events behind it
 *       until the boundary is met. The changed events are the result.
 * </ol>
 *
 * <p>None of this judges a job, and none of it decides that a boundary was met: the oracle's own
 * formulas do. So a wrong guess here costs an aim, and never a verdict.
 */
@NullMarked
package dev.tidemark.workload.aim;

import org.jspecify.annotations.NullMarked;
