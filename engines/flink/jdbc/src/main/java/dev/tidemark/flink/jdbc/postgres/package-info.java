/** The real PostgreSQL under a job's own driver, with the simulator on the wire between them. */
@NullMarked
package dev.tidemark.flink.jdbc.postgres;

import org.jspecify.annotations.NullMarked;
