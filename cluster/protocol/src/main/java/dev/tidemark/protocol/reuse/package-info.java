/** What trials read of a commit's jars, so that another commit can reuse their verdicts. */
@NullMarked
package dev.tidemark.protocol.reuse;

import org.jspecify.annotations.NullMarked;
