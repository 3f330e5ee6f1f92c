package com.firm.risk;

import dev.tidemark.api.contract.EventGenerator;

/**
 * Imitates the exposure job by hand: one row for each account and minute, in order, with gaps.
 * Needs 4 partitions.
 */
public final class Minutes implements EventGenerator {
  @Override
  public void generate(String input, Draft row) {
    int perPartition = row.keys() / 4;
    row.setKey(row.partition() * perPartition + (int) (row.offset() % perPartition));
    long n = row.offset() / perPartition;
    row.set("windowStart", 1_700_000_040_000L + (n + n / 7) * 60_000);
    row.set("breached", row.random().nextInt(10) < 7);
  }
}
