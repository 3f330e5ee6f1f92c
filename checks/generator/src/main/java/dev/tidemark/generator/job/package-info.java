/** A job as data: its source, steps and sink, and the options that make the jar run it. */
package dev.tidemark.generator.job;
