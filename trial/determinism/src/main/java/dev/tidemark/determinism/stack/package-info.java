/** The limit on a recursion's depth, which must not depend on what the JVM has compiled. */
@NullMarked
package dev.tidemark.determinism.stack;

import org.jspecify.annotations.NullMarked;
