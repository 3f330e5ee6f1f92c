/** States a job in each kind of contract that fits it. */
package dev.tidemark.generator.contracts;
