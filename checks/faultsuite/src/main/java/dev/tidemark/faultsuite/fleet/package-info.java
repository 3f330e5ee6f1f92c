/** Thousands of stub workers on real coordinators, for {@code checks/bench/stub-fleet}. */
@NullMarked
package dev.tidemark.faultsuite.fleet;

import org.jspecify.annotations.NullMarked;
