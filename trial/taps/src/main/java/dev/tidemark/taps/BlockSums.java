package dev.tidemark.taps;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A checksum in memory for each block of a scratch file. One that was never sealed holds zeros. */
public final class BlockSums {
  private final int ofZeros;
  private int[] sums = new int[0];

  public BlockSums(int blockBytes) {
    ofZeros = checksum(ByteBuffer.allocate(blockBytes));
  }

  /** Takes the block's new content, and consumes the buffer. */
  public void seal(long block, ByteBuffer content) {
    if (block >= sums.length) {
      sums = Arrays.copyOf(sums, Math.toIntExact(block + 1 + block / 4));
    }
    sums[(int) block] = checksum(content) ^ ofZeros;
  }

  /** Throws unless this is what the block was sealed with, and consumes the buffer. */
  public void check(long block, ByteBuffer content) throws IOException {
    int sealed = block < sums.length ? sums[(int) block] : 0;
    if ((checksum(content) ^ ofZeros) != sealed) {
      throw new IOException("block " + block + " of a scratch file does not match its checksum");
    }
  }

  private static int checksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
