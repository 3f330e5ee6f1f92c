/**
 * Applies each output's guarantee, under every contract. A contract only predicts rows, and says
 * which of them a committed row is. Start at {@link dev.tidemark.oracle.ledger.Account}, which
 * lists the rules.
 */
@NullMarked
package dev.tidemark.oracle.ledger;

import org.jspecify.annotations.NullMarked;
