package dev.tidemark.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.consensus.snapshot.DamageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a write that a crash has torn from damage to what was synced, before Ratis opens the log.
 *
 * <p>A segment is a header, and then entries: a length as a varint, that many bytes, and a CRC32C
 * of both. The open one is padded with zeros. So a torn write ends with the file or leaves zeros in
 * place of a sector or of its checksum, and anything else is damage.
 */
final class SegmentCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCheck.class);
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final int SECTOR_BYTES = 512;
  private static final int LENGTH_BYTES = 4;
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Every entry begins with its term, which is field 1. */
  private static final byte TERM_TAG = 1 << 3;

  private final byte[] bytes;

  /** Only zeros follow. */
  private final int dataEnd;

  private int soundEntries;

  private SegmentCheck(byte[] bytes) {
    this.bytes = bytes;
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    dataEnd = end;
  }

  /**
   * Leaves only sound entries in the segment, or throws and leaves it as it is.
   *
   * @param onlyCopy whether no other member could bring back sound entries behind a hole
   * @return how many entries it holds
   */
  static int cutTornEnd(Path segment, boolean onlyCopy) throws IOException {
    return cut(segment, onlyCopy, 0);
  }

  /** The same for an only copy of which no more than so many entries were acknowledged. */
  static int cutTornEndAfter(Path segment, long neededEntries) throws IOException {
    return cut(segment, false, neededEntries);
  }

  private static int cut(Path segment, boolean needsAllSound, long neededEntries)
      throws IOException {
    SegmentCheck check = new SegmentCheck(Files.readAllBytes(segment));
    int bad = check.endOfSoundEntries();
    if (bad >= check.dataEnd) {
      return check.soundEntries;
    }
    boolean open = String.valueOf(segment.getFileName()).contains("inprogress");
    int next = check.nextSoundEntry(bad);
    boolean loses = check.soundEntries < neededEntries || (needsAllSound && next < check.dataEnd);
    if (!open || !check.isTorn(bad, next) || loses) {
      throw new DamageException(segment, "it cannot be read from byte " + bad + " on");
    }
    LOG.warn("{} ends with a torn write, which is cut off at byte {}", segment, bad);
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.setLength(bad);
      file.getFD().sync();
    }
    return check.soundEntries;
  }

  private int endOfSoundEntries() {
    if (!Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length))) {
      return 0;
    }
    int at = HEADER.length;
    while (isSound(at)) {
      at = claimedEnd(at);
      soundEntries++;
    }
    return at;
  }

  private int nextSoundEntry(int after) {
    int at = after + 1;
    while (at < dataEnd && !isSound(at)) {
      at++;
    }
    return at;
  }

  private boolean isTorn(int at, int next) {
    int end = at == 0 ? HEADER.length : claimedEnd(at);
    boolean unfinished = end > bytes.length || hasBlankSector(at, end) || lacksChecksum(end);
    return unfinished && !hasOnlyAWrongLength(at, next);
  }

  private boolean lacksChecksum(int end) {
    return ByteBuffer.wrap(bytes).getInt(end - CHECKSUM_BYTES) == 0;
  }

  /** Whether a sector that lies in this range, or what it has from there on, is all zeros. */
  private boolean hasBlankSector(int from, int to) {
    int at = from;
    while (at < to) {
      int sectorEnd = Math.min(bytes.length, (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (IntStream.range(at, sectorEnd).allMatch(i -> bytes[i] == 0)) {
        return true;
      }
      at = sectorEnd;
    }
    return false;
  }

  /** A length that has grown makes a whole entry seem to run on into the padding. */
  private boolean hasOnlyAWrongLength(int at, int next) {
    // The last entry's checksum may end with zeros.
    for (int end = next; end <= Math.min(bytes.length, next + CHECKSUM_BYTES); end++) {
      for (int body = at + 1; body <= at + LENGTH_BYTES; body++) {
        if (matchesChecksum(body, end)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isSound(int at) {
    int body = bodyStart(at);
    int end = claimedEnd(at);
    return end <= bytes.length && bytes[body] == TERM_TAG && matchesChecksum(body, end);
  }

  private boolean matchesChecksum(int body, int end) {
    int length = end - CHECKSUM_BYTES - body;
    if (length <= 0) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    for (int rest = length; rest > 0; rest >>= 7) {
      checksum.update(rest > 0x7f ? rest | 0x80 : rest);
    }
    checksum.update(bytes, body, length);
    return ByteBuffer.wrap(bytes).getInt(body + length) == (int) checksum.getValue();
  }

  private int bodyStart(int at) {
    int last = at;
    while (last < Math.min(bytes.length, at + LENGTH_BYTES - 1) && bytes[last] < 0) {
      last++;
    }
    return last + 1;
  }

  private int claimedEnd(int at) {
    int body = bodyStart(at);
    int length = 0;
    for (int i = Math.min(body, bytes.length) - 1; i >= at; i--) {
      length = length << 7 | (bytes[i] & 0x7f);
    }
    return body + length + CHECKSUM_BYTES;
  }
}
