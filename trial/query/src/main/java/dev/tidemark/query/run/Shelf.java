package dev.tidemark.query.run;

import dev.tidemark.taps.Scratch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Keeps blocks of bytes: the first on the heap, and the rest in a file. */
public final class Shelf {
  private static final long BUDGET_BYTES = 64 << 20;

  /** It has no bytes if it is in the file. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Block(byte @Nullable [] bytes, long position, int length) {}

  /** How many rows or groups a step may hold as objects. */
  final int mostRows;

  /** The plans that run on it at once, if there are several. */
  @Nullable Company company;

  final Map<Recurrence, Tape> recorded = new HashMap<>();
  final TextNumbers texts = new TextNumbers();
  boolean isRecording;
  Effort effort;

  private final @Nullable Scratch file;
  private final Runnable onStep;
  private final long budgetBytes;

  /** Positions in the file, by their room. */
  private final Map<Integer, Queue<Long>> freed = new HashMap<>();

  private long heldBytes;
  private long fileBytes;

  /**
   * @param file null if everything is to stay on the heap
   * @param onStep tells a watchdog that the work is getting on
   */
  public Shelf(@Nullable Scratch file, Runnable onStep) {
    this(file, onStep, BUDGET_BYTES, 1 << 17);
  }

  public Shelf(@Nullable Scratch file, Runnable onStep, long budgetBytes, int mostRows) {
    this.file = file;
    this.onStep = onStep;
    this.budgetBytes = budgetBytes;
    this.mostRows = mostRows;
    effort = new Effort(Long.MAX_VALUE, onStep);
  }

  /** Has its plans share that effort's limit. */
  public Shelf spending(Effort shared) {
    effort = shared;
    return this;
  }

  /** Keeps what has been written to a buffer, and clears that. */
  public Block put(ByteBuffer written) {
    int length = written.position();
    byte[] bytes = new byte[length];
    written.get(0, bytes).clear();
    if (file == null || heldBytes + length <= budgetBytes) {
      heldBytes += length;
      return new Block(bytes, 0, length);
    }
    Long position = freedOf(length).poll();
    if (position == null) {
      position = fileBytes;
      fileBytes += roomFor(length);
    }
    file.write(position, ByteBuffer.wrap(bytes));
    return new Block(null, position, length);
  }

  /** Another block may take its room. */
  void free(Block block) {
    if (block.bytes != null) {
      heldBytes -= block.length;
    } else {
      freedOf(block.length).add(block.position);
    }
  }

  private Queue<Long> freedOf(int length) {
    return freed.computeIfAbsent(roomFor(length), first -> new ArrayDeque<>());
  }

  /** Lengths are rounded up by a sixteenth at most, so that blocks fit each other's room. */
  private static int roomFor(int length) {
    int unit = Math.max(1, Integer.highestOneBit(length) / 16);
    return (length + unit - 1) / unit * unit;
  }

  public ByteBuffer get(Block block) {
    onStep.run();
    if (block.bytes != null) {
      return ByteBuffer.wrap(block.bytes);
    }
    ByteBuffer bytes = ByteBuffer.allocate(block.length);
    Objects.requireNonNull(file).read(block.position, bytes);
    return bytes.clear();
  }
}
