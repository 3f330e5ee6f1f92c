package dev.tidemark.logs.recorded;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.workload.format.RecordReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file with one JSON object on each line: a record's value, or all of a record as kcat prints it.
 */
final class JsonLines implements Line.Source {
  static final int MAX_RECORD_BYTES = 4 << 20;

  /** As a file's bytes spell it, one character each. */
  private static final String BYTE_ORDER_MARK = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);

  private final Reader text;
  private final Charset toBytes;
  private final KcatLines kcat;
  private final char[] buffer = new char[1 << 16];
  private final StringBuilder line = new StringBuilder();
  private int at;
  private int end;
  private long number;

  /**
   * @param wide whether it is in UTF-16, as PowerShell writes it
   */
  JsonLines(InputStream in, boolean wide, boolean payloadIsAField) {
    // kcat prints a binary payload's bytes as they are, so a line need not be UTF-8.
    text =
        new InputStreamReader(
            in, wide ? StandardCharsets.UTF_16.newDecoder() : ISO_8859_1.newDecoder());
    toBytes = wide ? UTF_8 : ISO_8859_1;
    kcat = new KcatLines(payloadIsAField);
  }

  @Override
  public @Nullable Line next() throws IOException {
    while (readLine()) {
      String whole = line.toString();
      String stripped =
          whole.substring(whole.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0).trim();
      if (!stripped.isEmpty()) {
        return parse(stripped.getBytes(toBytes));
      }
    }
    return null;
  }

  private Line parse(byte[] bytes) throws IOException {
    String decoded = new String(bytes, UTF_8);
    boolean isText = decoded.indexOf('\uFFFD') < 0 || Arrays.equals(decoded.getBytes(UTF_8), bytes);
    JsonNode object;
    try {
      object = RecordReader.JSON.readTree(isText ? decoded : new String(bytes, ISO_8859_1));
    } catch (JsonProcessingException e) {
      throw new IOException(
          "it is not one whole JSON object, as each line must be: "
              + e.getOriginalMessage()
                  .replaceAll("(?s)\\s*\\((start marker|for \\w+ starting|bound as).*", ""),
          e);
    }
    if (!object.isObject()) {
      throw new IOException(
          "it is not a JSON object. Put each record on a line of its own, as 'jq -c .[]' does");
    }
    boolean enveloped = kcat.recognises(object);
    if (!isText && (!enveloped || object.path(KcatLines.PAYLOAD).isObject())) {
      throw new IOException("it is not UTF-8 text; save the file as UTF-8");
    }
    return enveloped
        ? kcat.read(object, bytes, isText ? UTF_8 : ISO_8859_1)
        : Line.bare(bytes, object, null);
  }

  private boolean readLine() throws IOException {
    line.setLength(0);
    number++;
    while (true) {
      if (at >= end) {
        at = 0;
        end = text.read(buffer);
        if (end < 0) {
          return !line.isEmpty();
        }
      }
      int from = at;
      while (at < end && buffer[at] != '\n') {
        at++;
      }
      if (line.append(buffer, from, at - from).length() > MAX_RECORD_BYTES) {
        throw new IOException("it is longer than 4 MiB. Put each record on a line of its own");
      }
      if (at++ < end) {
        return true;
      }
    }
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public String unit() {
    return "line";
  }
}
