package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Need;
import java.util.List;
import java.util.stream.Stream;

/** A stream: all that read it. */
final class Readers implements Reader {
  private Reader[] all = {};

  void add(Reader reader) {
    all = Stream.concat(Stream.of(all), Stream.of(reader)).toArray(Reader[]::new);
  }

  boolean isEmpty() {
    return all.length == 0;
  }

  @Override
  public void listOutputs(List<Entries> outputs) {
    for (Reader reader : all) {
      reader.listOutputs(outputs);
    }
  }

  @Override
  public void offer(TrueRecord record, Need need, String stage) {
    for (Reader reader : all) {
      reader.offer(record, need, stage);
    }
  }

  @Override
  public void withdraw(TrueRecord.Total update, Need need, long lineage) {
    for (Reader reader : all) {
      reader.withdraw(update, need, lineage);
    }
  }

  @Override
  public boolean wants(TrueRecord record) {
    return Stream.of(all).anyMatch(reader -> reader.wants(record));
  }
}
