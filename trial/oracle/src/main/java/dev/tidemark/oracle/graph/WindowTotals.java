package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.graph.TrueRecord.Firing;
import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.spec.stages.WindowProjection;
import dev.tidemark.workload.StageValues;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of a stage's windows: what each record adds, and what a firing makes of that. */
final class WindowTotals {
  private final WindowRule rule;
  private final Wiring wiring;
  private final StageValues values;
  private final Layout incoming;
  private final int[] key;
  private final Folds folds;
  private final boolean replacesUpdates;
  private final boolean purges;
  private final boolean ofSessions;
  private long added;

  WindowTotals(WindowRule rule, Wiring wiring) {
    this.rule = rule;
    this.wiring = wiring;
    StageCode code = rule.code;
    Stage.Window window = Objects.requireNonNull(code.stage().window());
    values = wiring.values;
    incoming = code.incoming();
    key = code.key() == null ? new int[0] : code.key();
    folds = new Folds((WindowProjection) Objects.requireNonNull(code.formulas()), values.watch());
    purges = window.purges();
    ofSessions = window.shape() == Stage.Shape.SESSION;
    replacesUpdates =
        window.updates() == Stage.Updates.REPLACE
            && !code.stage().fields().isEmpty()
            && code.stage().from().stream().anyMatch(wiring.graph::hasUpdates);
  }

  WindowContents open(long start, long end) {
    WindowContents contents = empty(start, end);
    beginFiring(contents);
    return contents;
  }

  private WindowContents empty(long start, long end) {
    return new WindowContents(
        wiring.nextId(),
        start,
        end,
        folds.width(),
        replacesUpdates ? new NewestTotals(folds) : null);
  }

  /** What is added from now on is for a window's next firing. */
  void beginFiring(WindowContents contents) {
    contents.unfired = purges ? empty(contents.start, contents.end) : null;
  }

  void add(WindowContents contents, TrueRecord record) {
    if (contents.unfired != null) {
      add(contents.unfired, record);
    }
    contents.lineage += record.lineage();
    contents.owed = true;
    contents.suspect = contents.suspect == null ? record.suspect() : contents.suspect;
    // A stream with no fields is known well enough to be counted.
    long[] known = incoming.size() == 0 ? LongArrays.EMPTY_ARRAY : record.values();
    if (known == null) {
      contents.unknown = true;
      return;
    }
    long[] own = folds.of(known, ++added);
    folds.merge(contents.added, own);
    NewestTotals newest = contents.newest;
    if (newest != null) {
      Total total = record.total();
      newest.put(
          total == null || !total.window().hasOneRow() ? wiring.nextId() : total.id(),
          total == null ? LongArrays.EMPTY_ARRAY : total.replaces(),
          own,
          total == null ? 0 : total.firing().number,
          added);
    }
  }

  /** Returns the earlier session, which now holds both. */
  WindowContents merge(WindowContents earlier, WindowContents later) {
    earlier.absorb(later, folds);
    earlier.timed = later.timed;
    return earlier;
  }

  /** The window fires, under a key of the job's. */
  TrueRecord record(WindowsOfKey owner, long jobKey, WindowContents contents) {
    long[] fields = owner.fields == null ? LongArrays.EMPTY_ARRAY : owner.fields;
    boolean known = !contents.unknown && fields.length == key.length;
    long[] totals = contents.newest == null ? contents.added : contents.newest.totals();
    long[] ifAdded =
        !known || Arrays.equals(totals, contents.added)
            ? null
            : rule.outlet.compute(made(fields, contents, contents.added));
    Firing firing = new Firing(contents.firings);
    Total total =
        new Total(
            contents.id,
            contents.replaces,
            rule,
            firing,
            contents.start,
            contents.end,
            fields,
            ifAdded);
    contents.lastFirings.forEach(earlier -> earlier.next = total);
    contents.lastFirings = List.of(firing);
    return new TrueRecord(
        contents.lineage,
        contents.stamp(),
        known ? made(fields, contents, totals) : null,
        total,
        contents.suspect,
        ofSessions
            ? List.of(
                new FiredSession(
                    total, Keys.mix(rule.name.hashCode(), jobKey), !contents.emptied, false))
            : List.of());
  }

  /** As a {@link WindowProjection} takes them. */
  private static long[] made(long[] fields, WindowContents contents, long[] totals) {
    int at = fields.length;
    long[] made = Arrays.copyOf(fields, at + WindowProjection.BOUNDS.size() + totals.length);
    made[at++] = contents.start;
    made[at++] = contents.end;
    made[at++] = contents.stamp();
    System.arraycopy(totals, 0, made, at, totals.length);
    return made;
  }

  Evidence about(WindowsOfKey owner, WindowContents contents, String message) {
    return about(owner.fields, contents.start, contents.end, message);
  }

  Evidence about(long @Nullable [] fields, long start, long end, String message) {
    Evidence evidence = new Evidence(message).window(start, end);
    if (fields == null || fields.length == 0) {
      return evidence;
    }
    return evidence.key(
        IntStream.range(0, key.length)
            .mapToObj(part -> values.box(fields[part], incoming.slots().get(key[part]).type()))
            .map(String::valueOf)
            .collect(Collectors.joining(", ")));
  }
}
