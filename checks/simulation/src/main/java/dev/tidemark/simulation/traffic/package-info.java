/** Ten teams' runs on one fleet of stub workers, and how long each waited. */
@NullMarked
package dev.tidemark.simulation.traffic;

import org.jspecify.annotations.NullMarked;
