package dev.tidemark.logs.recorded;

import dev.tidemark.verdict.BadInputException;
import dev.tidemark.workload.format.Misfit;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.zip.GZIPInputStream;
import org.apache.avro.file.DataFileConstants;

/**
 * A file of a topic's records, in any form that is taken. What is wrong with it is told with its
 * line's number.
 *
 * @param name for messages
 * @param payloadIsAField whether a member of that name may be the record's own, and not kcat's
 * @param mostLines the rest is not read
 */
record DumpFile(String name, Opener opener, boolean payloadIsAField, long mostLines) {
  interface Opener {
    InputStream open() throws IOException;
  }

  /** Lets a reader see all the lines first, if it needs to. */
  void survey(LineReader reader) {
    if (reader.needsASurvey()) {
      forEachLine((line, number) -> reader.survey(line));
      try {
        reader.endSurvey();
      } catch (Misfit ambiguous) {
        throw refusal("", String.valueOf(ambiguous.getMessage()));
      }
    }
  }

  /** Gives each line with its number, and returns what those numbers count. */
  String forEachLine(ObjLongConsumer<Line> action) {
    try (InputStream in = opener.open()) {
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
        : new JsonLines(in, first == 0xFEFF || first == 0xFFFE, payloadIsAField);
  }

  private void readAll(Line.Source lines, ObjLongConsumer<Line> action) {
    try {
      for (long count = 0; count < mostLines; count++) {
        Line line = lines.next();
        if (line == null) {
          return;
        }
        action.accept(line, lines.number());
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

  BadInputException refusal(String place, String reason) {
    return new BadInputException(name + place + ": " + reason + ".");
  }
}
