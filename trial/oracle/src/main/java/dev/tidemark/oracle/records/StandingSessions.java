package dev.tidemark.oracle.records;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LOST;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.oracle.records.UpsertTopic.Identity;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.workload.rows.Envelope;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongMaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The sessions that a reader by key is left with. A merged session has other bounds than its parts,
 * so the job must delete each part or write over it, and may do that to no other session.
 *
 * <p>Bounds alone do not tell a part: a session may grow around one that was purged, and then both
 * are owed. So the model is asked, in the end.
 */
public final class StandingSessions {
  /** What has become of a session in the history that survived. */
  public enum Fate {
    /** It is of a rolled-back history, which had other late events. */
    UNKNOWN,
    MERGED,
    /** A filter may have dropped its complete total. */
    OPTIONAL,
    OWED
  }

  private record Row(long recordKey, Identity session) {}

  private final Function<Identity, Fate> fates;
  private final Predicate<Identity> isWhole;

  /** The place of each row's last write, and of each record key's, in the order of all writes. */
  private final Object2LongLinkedOpenHashMap<Row> written = new Object2LongLinkedOpenHashMap<>();

  private final Long2LongOpenHashMap lastByRecordKey = new Long2LongOpenHashMap();

  /**
   * @param isWhole whether a session's row holds all events within its bounds, which one does not
   *     that an earlier firing has emptied
   */
  public StandingSessions(Function<Identity, Fate> fates, Predicate<Identity> isWhole) {
    this.isWhole = isWhole;
    this.fates = fates;
  }

  public void write(Identity session, Envelope record, long sequence) {
    written.mergeLong(new Row(UpsertTopic.hash(record), session), sequence, Math::max);
    clear(record, sequence);
  }

  /** Whatever the record key held before is gone. */
  public void clear(Envelope record, long sequence) {
    lastByRecordKey.mergeLong(UpsertTopic.hash(record), sequence, Math::max);
  }

  /**
   * @param about makes the evidence for a session and a message
   */
  public void finish(
      BiConsumer<FindingKind, Supplier<Evidence>> findings,
      BiFunction<Identity, String, Evidence> about) {
    Long2ObjectMap<List<Identity>> standing = new Long2ObjectOpenHashMap<>();
    Object2LongLinkedOpenHashMap<Row> replaced = new Object2LongLinkedOpenHashMap<>();
    for (Object2LongMap.Entry<Row> write : Object2LongMaps.fastIterable(written)) {
      Row row = write.getKey();
      if (write.getLongValue() == lastByRecordKey.get(row.recordKey)) {
        standing.computeIfAbsent(row.session.key(), first -> new ArrayList<>()).add(row.session);
      } else if (fates.apply(row.session) == Fate.OWED) {
        replaced.put(row, write.getLongValue());
      }
    }
    for (long key : standing.keySet().longStream().sorted().toArray()) {
      findParts(standing.get(key), findings, about);
    }
    List<Identity> gone = neverWrittenAgain(replaced);
    for (Identity session : gone) {
      if (standing.getOrDefault(session.key(), List.of()).stream()
          .noneMatch(other -> contains(other, session) && hasMerged(other, session))) {
        findings.accept(
            LOST,
            () ->
                about
                    .apply(
                        session, "A session that no other has merged was deleted or written over.")
                    .expected("its row")
                    .actual("no row"));
      }
    }
  }

  /** A table gives a row that is deleted and inserted again another record key. */
  private List<Identity> neverWrittenAgain(Object2LongMap<Row> replaced) {
    if (replaced.isEmpty()) {
      return List.of();
    }
    Map<Identity, Long> lastWrites = new HashMap<>();
    written.forEach((row, sequence) -> lastWrites.merge(row.session, sequence, Math::max));
    return replaced.keySet().stream()
        .filter(row -> Objects.equals(lastWrites.get(row.session), replaced.getLong(row)))
        .map(Row::session)
        .toList();
  }

  private void findParts(
      List<Identity> sessions,
      BiConsumer<FindingKind, Supplier<Evidence>> findings,
      BiFunction<Identity, String, Evidence> about) {
    sessions.sort(Comparator.comparingLong(Identity::start).thenComparingLong(each -> -each.end()));
    List<Identity> open = new ArrayList<>();
    for (Identity part : sessions) {
      open.removeIf(earlier -> earlier.end() <= part.start());
      for (Identity whole : open) {
        if (contains(whole, part) && hasMerged(whole, part)) {
          findings.accept(DUPLICATE, () -> beside(part, whole, about));
          break;
        }
      }
      open.add(part);
    }
  }

  private Evidence beside(
      Identity part, Identity whole, BiFunction<Identity, String, Evidence> about) {
    String cure =
        fates.apply(part) == Fate.UNKNOWN || fates.apply(whole) == Fate.UNKNOWN
            ? "One of the two may stem from a history that was rolled back, whose rows a transactional sink does not show."
            : "Delete a merged session's parts, or write over them.";
    return about
        .apply(
            part,
            "A session stays beside the one that merged it, so a reader counts its events twice. "
                + cure)
        .expected(
            "only the session from %s to %s"
                .formatted(Words.time(whole.start()), Words.time(whole.end())))
        .actual("both");
  }

  private static boolean contains(Identity whole, Identity part) {
    return !whole.equals(part) && whole.start() <= part.start() && part.end() <= whole.end();
  }

  private boolean hasMerged(Identity whole, Identity part) {
    Fate fate = fates.apply(part);
    return fate == Fate.MERGED
        || (isWhole.test(whole) && (fate == Fate.UNKNOWN || fates.apply(whole) == Fate.UNKNOWN));
  }
}
