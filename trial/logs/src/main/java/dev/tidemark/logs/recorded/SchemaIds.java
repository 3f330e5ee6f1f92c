package dev.tidemark.logs.recorded;

import dev.tidemark.logs.store.Frames;
import dev.tidemark.logs.store.Versions;
import dev.tidemark.workload.format.Misfit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The versions that the ids in one file's frames stand for. Their registry is not at hand, and
 * Avro's bytes name no field. So an id is of the versions that can decode its records.
 */
final class SchemaIds {
  private static final int SAMPLES = 1_000;

  /** A registry counts up. A larger id is the start of other bytes that begin with a zero. */
  private static final int MAX_ID = 10_000_000;

  private static final String CURE =
      ". List each schema under 'versions', and give one line of each id its \"version\"";

  private static final class Seen {
    List<Integer> versions;
    int records;
    boolean named;

    Seen(List<Integer> versions) {
      this.versions = versions;
    }
  }

  private final Versions versions;
  private final Map<Integer, Seen> byId = new TreeMap<>();
  private final Set<Integer> undecoded = new TreeSet<>();
  private final Set<Integer> knownAsDamaged = new HashSet<>();

  SchemaIds(Versions versions) {
    this.versions = versions;
  }

  /**
   * @param named the version that the record's line names, or -1
   */
  void note(byte[] framed, int named) {
    Seen seen = byId.get(Frames.schemaId(framed));
    if (seen != null && (seen.named || (named < 0 && seen.records >= SAMPLES))) {
      return;
    }
    List<Integer> able =
        named >= 0
            ? List.of(named)
            : (seen == null ? versions.all() : seen.versions)
                .stream().filter(each -> versions.decodes(each, Frames.body(framed))).toList();
    if (!able.isEmpty()) {
      seen = byId.computeIfAbsent(Frames.schemaId(framed), first -> new Seen(able));
      seen.versions = able;
      seen.named = named >= 0;
      seen.records++;
    } else if (Frames.schemaId(framed) > 0 && Frames.schemaId(framed) <= MAX_ID) {
      undecoded.add(Frames.schemaId(framed));
    }
  }

  /** A record that its line calls unreadable. */
  void noteUnreadable(byte[] payload) {
    if (Frames.isFramed(payload)) {
      knownAsDamaged.add(Frames.schemaId(payload));
    }
  }

  /**
   * Once every record has been noted.
   *
   * @throws Misfit unless each id has one schema, which no other has
   */
  void decide() {
    for (int id : undecoded) {
      if (!byId.containsKey(id) && !knownAsDamaged.contains(id)) {
        throw new Misfit(
            Misfit.Kind.UNJUDGED,
            "no version can read the records of schema %d. List it under 'versions'. If they are damaged, give one of their lines \"unreadable\": true"
                .formatted(id));
      }
    }
    Map<List<Integer>, Integer> ids = new HashMap<>();
    byId.forEach(
        (id, seen) -> ids.compute(seen.versions, (same, other) -> seen.named ? id : other));
    byId.forEach(
        (id, seen) -> {
          if (seen.versions.stream().map(versions::schema).distinct().count() > 1) {
            throw new Misfit(
                Misfit.Kind.UNJUDGED,
                "several versions can read the records of schema " + id + CURE);
          }
          Integer other = ids.putIfAbsent(seen.versions, id);
          if (other != null && !seen.named) {
            throw new Misfit(
                Misfit.Kind.UNJUDGED,
                "it has records of the schemas %d and %d, and one version for both%s"
                    .formatted(other, id, CURE));
          }
        });
  }

  List<Integer> versionsOf(byte @Nullable [] payload) {
    Seen seen =
        payload != null && Frames.isFramed(payload) ? byId.get(Frames.schemaId(payload)) : null;
    return seen == null ? versions.all() : seen.versions;
  }
}
