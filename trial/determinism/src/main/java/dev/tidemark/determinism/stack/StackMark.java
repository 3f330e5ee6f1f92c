package dev.tidemark.determinism.stack;

import dev.tidemark.determinism.hooks.JdkFields;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;

/**
 * A pattern in the unused part of a thread's stack. It is overwritten if the stack grows by {@link
 * #BYTES}, so it tells of a deep recursion afterwards, at no cost to any call.
 */
final class StackMark {
  /** An execution usually needs 25 to 60 KiB, the most while it loads classes. */
  static final int BYTES = 96 << 10;

  /** As a method begins, HotSpot writes a word this far beyond its frame, to see that it fits. */
  private static final int PROBE_BYTES = 80 << 10;

  /**
   * The stack pointer is read in a call that has a buffer of 8 KiB, and so is at most this deep.
   */
  private static final int READING_BYTES = 12 << 10;

  private static final byte[] PATTERN = new byte[64 << 10];

  /** Linux shows a thread's system call here, and ends with its stack and instruction pointers. */
  private static final String SYSTEM_CALL = "/proc/thread-self/syscall";

  private static final int WORDS_OF_A_CALL = 9;

  static final boolean IS_AVAILABLE = stackPointer().isPresent();

  static {
    Arrays.fill(PATTERN, (byte) 0xA5);
  }

  private final long address;

  private StackMark(long address) {
    this.address = address;
  }

  /** The thread's stack must have several hundred KiB to spare. */
  static Optional<StackMark> onThisThread() {
    return stackPointer()
        .map(
            top -> {
              long address = top + READING_BYTES - BYTES - PROBE_BYTES - PATTERN.length;
              JdkFields.writeMemory(address, PATTERN);
              return new StackMark(address);
            });
  }

  /** Empty on a system that does not tell. */
  private static Optional<Long> stackPointer() {
    try (InputStream in = new FileInputStream(SYSTEM_CALL)) {
      String[] words =
          new String(in.readAllBytes(), StandardCharsets.US_ASCII).trim().split(" ", -1);
      return words.length == WORDS_OF_A_CALL
          ? Optional.of(Long.decode(words[WORDS_OF_A_CALL - 2]))
          : Optional.empty();
    } catch (IOException | NumberFormatException unknown) {
      return Optional.empty();
    }
  }

  /** Call it on the same thread. */
  boolean isOverwritten() {
    return !Arrays.equals(JdkFields.readMemory(address, PATTERN.length), PATTERN);
  }
}
