/**
 * Measures what a run proves of values, by planting mistakes in the contract itself.
 *
 * <ol>
 *   <li>Each kind of contract has its {@link Mutants}: copies of it with one mistake each.
 *   <li>{@link SceneSearch} looks for a few small inputs on which they give other rows than the
 *       contract. No job runs for that.
 *   <li>The harness plays that {@link Programme} to the job, and judges it as in any trial. So a
 *       job with one of those mistakes fails.
 * </ol>
 *
 * <p>Nothing here judges a job. A wrong evaluation could miscount a mutant, but not fail a right
 * job.
 */
@NullMarked
package dev.tidemark.workload.mutants;

import org.jspecify.annotations.NullMarked;
