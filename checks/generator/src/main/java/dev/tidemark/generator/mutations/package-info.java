/** The mistakes that a job can be given, and the table of those that a contract cannot see. */
package dev.tidemark.generator.mutations;
