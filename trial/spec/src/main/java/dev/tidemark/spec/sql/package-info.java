/** Reads a Flink SQL script: its statements, and what its tables say of inputs and outputs. */
@NullMarked
package dev.tidemark.spec.sql;

import org.jspecify.annotations.NullMarked;
