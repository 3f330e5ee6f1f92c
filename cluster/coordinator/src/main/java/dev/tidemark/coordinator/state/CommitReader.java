package dev.tidemark.coordinator.state;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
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
  private static final ObjectMapper SPECS = new ObjectMapper();

  /** A commit, and the JSON that it is stored and served as. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Stored(Commit commit, byte[] json) {}

  private final Rows rows;

  /** By the number of its book, which no commit takes again after it has expired. */
  private final Map<Long, Stored> byLastUse = new LinkedHashMap<>(8, 0.75f, true);

  CommitReader(Rows rows) {
    this.rows = rows;
  }

  /** Of each trial, or 0. It serves only for estimates, so the spec may be any release's. */
  long events(String id) {
    Stored stored = read(id);
    try {
      return stored == null
          ? 0
          : Math.max(0, SPECS.readTree(stored.commit.spec()).at("/workload/events").asLong());
    } catch (JsonProcessingException notJson) {
      return 0;
    }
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
