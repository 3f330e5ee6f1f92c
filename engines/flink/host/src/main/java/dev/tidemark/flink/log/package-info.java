/** What SLF4J is bound to in a host. */
@NullMarked
package dev.tidemark.flink.log;

import org.jspecify.annotations.NullMarked;
