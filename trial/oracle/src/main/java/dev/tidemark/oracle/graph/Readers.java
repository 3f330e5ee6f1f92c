package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Need;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stream: all that read it. */
final class Readers implements Reader {
  private final List<Reader> all = new ArrayList<>();

  private Entries @Nullable [] ends;

  void add(Reader reader) {
    all.add(reader);
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** As {@link Entries#foresee}, once all readers are there. */
  void foresee(long lineage) {
    if (ends == null) {
      ends = ends().filter(Entries::isHashed).toArray(Entries[]::new);
    }
    for (Entries end : ends) {
      end.foresee(lineage);
    }
  }

  @Override
  public Stream<Entries> ends() {
    return all.stream().flatMap(Reader::ends);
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
