package dev.tidemark.logs.recorded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.logs.store.LogWriter;
import dev.tidemark.logs.store.Longs;
import dev.tidemark.logs.store.Pages;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Logs;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.workload.InputLog;
import dev.tidemark.workload.InputLogs;
import dev.tidemark.workload.format.Misfit;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.avro.file.DataFileConstants;

/** Reads a recorded input into a log. Whatever is wrong with it is told with its line's number. */
public final class RecordedFile {
  /** The trial starts so long before the first record. */
  private static final long LEAD_MILLIS = 1_000;

  private final Spec spec;
  private final String name;
  private final Contract.Input input;
  private final Logs.Recorded recorded;
  private final LineReader reader;
  private final List<Path> archives;
  private final Pages pages;

  // By record, in the file's order.
  private final Longs rows;
  private final Longs partitions;
  private final Longs stamps;
  private final Longs numbers;
  private final BitSet aborted = new BitSet();

  private boolean anyStamp;

  /** Of the line in hand. */
  private long number;

  private RecordedFile(Spec spec, String name, List<Path> archives, Pages pages) {
    this.archives = archives;
    this.spec = spec;
    this.name = name;
    this.pages = pages;
    input = requireNonNull(spec.contract().inputs().get(name));
    recorded = requireNonNull(spec.logsOrNone().recorded().get(name));
    reader = new LineReader(spec, name, recorded.routesUnreadable(), pages);
    rows = new Longs(pages);
    partitions = new Longs(pages);
    stamps = new Longs(pages);
    numbers = new Longs(pages);
  }

  /**
   * @param archives those of this input
   * @throws BadInputException if the file is at fault
   * @throws UncheckedIOException if the machine is
   */
  public static InputLog read(Spec spec, String input, List<Path> archives, Pages pages) {
    RecordedFile file = new RecordedFile(spec, input, archives, pages);
    if (file.reader.needsASurvey()) {
      file.forEachLine(file.reader::survey);
      try {
        file.reader.endSurvey();
      } catch (Misfit ambiguous) {
        throw file.refusal("", String.valueOf(ambiguous.getMessage()));
      }
    }
    return file.arrange(file.forEachLine(file::add));
  }

  /** Returns what the numbers of the file's records count. */
  private String forEachLine(Consumer<Line> action) {
    Logs.Saved saved = recorded.saved();
    try (InputStream in =
        saved == null
            ? new ArchiveStream(archives)
            : new ByteArrayInputStream(String.join("\n", saved.lines()).getBytes(UTF_8))) {
      Line.Source lines = linesOf(in, true);
      readAll(lines, action);
      return lines.unit();
    } catch (IOException e) {
      throw refusal("", "it cannot be unpacked: " + e);
    }
  }

  private Line.Source linesOf(InputStream raw, boolean mayBeZipped) throws IOException {
    InputStream in = new BufferedInputStream(raw);
    in.mark(Integer.BYTES);
    byte[] start = Arrays.copyOf(in.readNBytes(Integer.BYTES), Integer.BYTES);
    in.reset();
    char first = ByteBuffer.wrap(start).getChar();
    if (mayBeZipped && Character.reverseBytes(first) == GZIPInputStream.GZIP_MAGIC) {
      return linesOf(new GZIPInputStream(in, 1 << 16), false);
    }
    return Arrays.equals(start, DataFileConstants.MAGIC)
        ? new AvroContainer(in)
        : new JsonLines(in, first == 0xFEFF || first == 0xFFFE, input);
  }

  private void add(Line line) {
    if (line.timestamp().isEmpty() && input.time() == null && spec.contract().hasEventTime(name)) {
      throw new Misfit(
          Misfit.Kind.UNJUDGED,
          "it has no \"ts\", and the input names no 'time' field, so nothing holds its event time");
    }
    long row = reader.add(line);
    OptionalLong stamp = line.atMillis().isPresent() ? line.atMillis() : line.timestamp();
    long otherwise =
        !line.aborted()
            ? reader.rows.time(row)
            : rows.size() == 0 ? 0 : stamps.get(rows.size() - 1);
    anyStamp |= stamp.isPresent();
    aborted.set(rows.size(), line.aborted());
    stamps.add(stamp.orElse(otherwise));
    partitions.add(line.partition());
    numbers.add(number);
    rows.add(row);
  }

  private void readAll(Line.Source lines, Consumer<Line> action) {
    try {
      for (Line line = lines.next(); line != null; line = lines.next()) {
        number = lines.number();
        action.accept(line);
      }
    } catch (IOException | Misfit e) {
      throw refusal(
          ", " + lines.unit() + " " + lines.number(),
          e instanceof EOFException ? "the file is cut short" : e.getMessage() + cure(e));
    }
  }

  private static String cure(Exception problem) {
    return switch (problem instanceof Misfit misfit ? misfit.kind : Misfit.Kind.UNJUDGED) {
      case UNREADABLE ->
          ". If the topic has such records, say where they go, with 'unreadable' in the contract's input";
      case MALFORMED ->
          ". If the job must take it for unreadable, write {\"payload\": ..., \"unreadable\": true}";
      case UNJUDGED -> "";
    };
  }

  private InputLog arrange(String unit) {
    Logs.Saved saved = recorded.saved();
    boolean main = name.equals(spec.contract().mainInput());
    LogWriter log =
        new LogWriter(
            reader.rows,
            Math.max(recorded.leastPartitions(), LogWriter.leastPartitions(spec, name)));
    for (int partition = 0; saved != null && partition < saved.endsAtMillis().size(); partition++) {
      log.endAt(partition, saved.epochMillis() + saved.endsAtMillis().get(partition));
    }
    if (saved == null
        && (main || rows.size() > 0)
        && IntStream.range(0, rows.size())
            .allMatch(each -> aborted.get(each) || !reader.rows.isReadable(rows.get(each)))) {
      throw refusal(
          "", "it has no record that can be read as the contract describes '" + name + "'");
    }
    InputLog.Delivery delivery = saved == null ? InputLog.Delivery.SEEDED : InputLog.Delivery.SAVED;
    if (rows.size() == 0) {
      return log.finish(
          delivery, saved == null ? LineReader.UNDATED_MILLIS : saved.epochMillis(), time -> true);
    }

    WriteTimes times =
        new WriteTimes(stamps, byPartition(), input.watermarks().disorderMillis(), pages);
    // Rules that have no time of their own are in their topic before the first event.
    boolean fromTheStart = !main && input.time() == null && !anyStamp;
    long firstMillis = times.first();
    for (int record = 0; record < rows.size(); record++) {
      long row = rows.get(record);
      int stated = (int) partitions.get(record);
      if (aborted.get(record)) {
        log.abort(Math.max(0, stated), row);
        continue;
      }
      try {
        log.append(
            stated < 0 ? partitionOf(row) : stated,
            row,
            fromTheStart ? 0 : playedAt(times, record));
      } catch (Misfit misfit) {
        throw refusal(", " + unit + " " + numbers.get(record), String.valueOf(misfit.getMessage()));
      }
    }
    return log.finish(
        delivery,
        saved == null ? Math.max(0, firstMillis - LEAD_MILLIS) : saved.epochMillis(),
        times::isPlausible);
  }

  /** The committed records of each partition that the file states. The rest count as one. */
  private Collection<Longs> byPartition() {
    Map<Long, Longs> records = new HashMap<>();
    for (int each = aborted.nextClearBit(0);
        each < rows.size();
        each = aborted.nextClearBit(each + 1)) {
      records.computeIfAbsent(partitions.get(each), first -> new Longs(pages)).add(each);
    }
    return records.values();
  }

  /**
   * Many records that were written in a moment are drawn out, or no fault would fall among them.
   */
  private long playedAt(WriteTimes times, int record) {
    long tookMillis = times.last() - times.first();
    long leastMillis = InputLogs.SHORTEST_SPAN_MILLIS - LEAD_MILLIS;
    if (tookMillis >= leastMillis
        || rows.size() <= InputLogs.FEW_RECORDS
        || recorded.saved() != null) {
      return times.of(record);
    }
    double sinceMillis =
        (double) (times.of(record) - times.first()) + (double) record / rows.size();
    return times.first() + (long) (sinceMillis * (double) leastMillis / (double) (tookMillis + 1));
  }

  /** A record that was sent twice has one key and one time, and so one partition. */
  private int partitionOf(long row) {
    boolean keyed = input.key() != null || input.keyParts() != null;
    return Math.floorMod(
        keyed ? reader.rows.key(row) : HashCommon.mix(reader.rows.time(row)),
        recorded.leastPartitions());
  }

  private BadInputException refusal(String place, String reason) {
    return new BadInputException(recorded.file() + place + ": " + reason + ".");
  }
}
