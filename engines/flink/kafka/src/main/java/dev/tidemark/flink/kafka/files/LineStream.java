package dev.tidemark.flink.kafka.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Cuts bytes into lines, with a character for each byte. Blank lines are left out. A whole JSON
 * object is a line before its break comes, and is one again with whatever is glued to it.
 */
final class LineStream extends OutputStream {
  static final String FULL = "No space left on device";

  /** A file, at the place where the stream writes. */
  interface Target {
    boolean hasRoom();

    void put(String line);

    /** Takes the text after the last break, and whether every write has succeeded. */
    void closed(String unbroken, boolean whole);
  }

  private final Target file;
  private final StringBuilder line;

  /** Whether the line has more than the file has been given. */
  private boolean grown;

  private boolean closed;
  private boolean failed;

  /**
   * @param unbroken what the file has after its last break
   */
  LineStream(Target file, String unbroken) {
    this.file = file;
    line = new StringBuilder(unbroken);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** A write fails whole, and never within a row or just before its break, so none is torn. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (closed) {
      throw new IOException("Stream Closed");
    }
    String text = new String(bytes, offset, length, ISO_8859_1);
    if (!grown && (line.isEmpty() || !text.isBlank()) && !file.hasRoom()) {
      failed = true;
      throw new IOException(FULL);
    }
    text.chars().forEach(next -> put((char) next));
    if (grown && text.stripTrailing().endsWith("}") && isBalanced()) {
      show();
    }
  }

  private void put(char next) {
    if (next == '\n') {
      show();
      line.setLength(0);
    } else {
      line.append(next);
      grown |= next > ' ';
    }
  }

  private boolean isBalanced() {
    int depth = 0;
    boolean quoted = false;
    for (int at = 0; at < line.length(); at += line.charAt(at) == '\\' ? 2 : 1) {
      quoted ^= line.charAt(at) == '"';
      if (!quoted) {
        depth += line.charAt(at) == '{' ? 1 : line.charAt(at) == '}' ? -1 : 0;
      }
    }
    return depth == 0;
  }

  private void show() {
    if (grown) {
      grown = false;
      file.put(line.toString());
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      show();
      file.closed(line.toString(), !failed);
    }
  }
}
