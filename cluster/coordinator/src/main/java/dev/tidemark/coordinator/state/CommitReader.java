package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Commit;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads commits, one at a time, and keeps the last few. A whole fleet asks for a new commit at
 * once, and a copy of a large spec for each caller would not fit in the heap.
 */
final class CommitReader {
  private static final int KEPT = 4;

  /** A commit, and the JSON that it is stored and served as. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Stored(Commit commit, byte[] json) {}

  private final Rows rows;

  /** By the number of its book, which no commit takes again after it has expired. */
  private final Map<Long, Stored> byLastUse = new LinkedHashMap<>(8, 0.75f, true);

  CommitReader(Rows rows) {
    this.rows = rows;
  }

  synchronized @Nullable Stored read(String id) {
    Book book = rows.get(Key.book(id), Book.class);
    if (book == null) {
      return null;
    }
    Stored stored = byLastUse.get(book.number());
    if (stored == null) {
      byte[] json = rows.get(Key.commit(id));
      if (json == null) {
        return null;
      }
      stored = new Stored(Documents.read(json, Commit.class), json);
      byLastUse.put(book.number(), stored);
      if (byLastUse.size() > KEPT) {
        byLastUse.remove(byLastUse.keySet().iterator().next());
      }
    }
    return stored;
  }
}
