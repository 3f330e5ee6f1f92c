/** The productions: one class for each kind of step, and the grammar that draws a job of them. */
package dev.tidemark.generator.steps;
