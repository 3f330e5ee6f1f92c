/** A worker's calls, on one WebSocket that it keeps open to each coordinator. */
@NullMarked
package dev.tidemark.protocol.stream;

import org.jspecify.annotations.NullMarked;
