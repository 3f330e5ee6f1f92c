/**
 * Runs copies of a job's classes that tell which lines ran, and can each be changed in one place.
 */
@NullMarked
package dev.tidemark.explain.trace;

import org.jspecify.annotations.NullMarked;
