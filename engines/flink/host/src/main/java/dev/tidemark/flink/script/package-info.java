/** Submits a file of SQL as the SQL client does. Only a host with the Table API loads it. */
@NullMarked
package dev.tidemark.flink.script;

import org.jspecify.annotations.NullMarked;
