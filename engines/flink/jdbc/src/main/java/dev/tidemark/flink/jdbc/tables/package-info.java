/** What a database's statements mean for the outputs: rows, transactions and waits. */
@NullMarked
package dev.tidemark.flink.jdbc.tables;

import org.jspecify.annotations.NullMarked;
