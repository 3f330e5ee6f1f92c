/** Writes specs, runs them, and says whether each verdict is right. */
package dev.tidemark.generator.sweep;
