package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Need;
import java.util.ArrayList;
import java.util.List;

/** A stream: all that read it. */
final class Readers implements Reader {
  private final List<Reader> all = new ArrayList<>();

  void add(Reader reader) {
    all.add(reader);
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  @Override
  public void offer(TrueRecord record, Need need, String stage) {
    for (int i = 0; i < all.size(); i++) {
      all.get(i).offer(record, need, stage);
    }
  }

  @Override
  public boolean wants(TrueRecord record) {
    return all.stream().anyMatch(reader -> reader.wants(record));
  }
}
