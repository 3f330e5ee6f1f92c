/** A corpus of frozen verdicts, which shows what a change to the harness changed. */
@NullMarked
package dev.tidemark.corpus;

import org.jspecify.annotations.NullMarked;
