/** Other ways to write a job, none of which may change a verdict. */
package dev.tidemark.generator.shapes;
