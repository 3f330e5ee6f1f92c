/**
 * MySQL 8.4 on UTC, and its driver, as far as {@code MysqlFidelityTest} holds them to the real
 * ones. Whatever lies beyond is refused by name.
 */
@NullMarked
package dev.tidemark.flink.jdbc.mysql;

import org.jspecify.annotations.NullMarked;
