/** The least that a trial of a job can cost: its own functions and formats, over plain maps. */
@NullMarked
package dev.tidemark.bench.roofline;

import org.jspecify.annotations.NullMarked;
