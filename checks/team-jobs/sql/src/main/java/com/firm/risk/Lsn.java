package com.firm.risk;

import dev.tidemark.api.contract.EventGenerator;

/**
 * A query cannot see offsets, so this copies them into a field that breaks ties between changes of
 * one millisecond.
 */
public final class Lsn implements EventGenerator {
  @Override
  public void generate(String input, Draft change) {
    if (input.equals("instruments")) change.set("lsn", change.offset());
  }
}
