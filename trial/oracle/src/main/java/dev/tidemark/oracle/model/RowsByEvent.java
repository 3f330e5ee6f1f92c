package dev.tidemark.oracle.model;

import dev.tidemark.workload.EventIds;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds rows by the one event that their lineage stands for. Events pass a job in about the order
 * of the log, so neighbours here are wanted together, where a hash would scatter them.
 */
public final class RowsByEvent {
  private static final int BLOCK_BITS = 8;
  private static final int BLOCK_MASK = (1 << BLOCK_BITS) - 1;

  /** A block holds each event's row plus one, and in this last place how many it has. */
  private static final int COUNT = BLOCK_MASK + 1;

  private static final int[] BLANK = new int[COUNT + 1];

  private final Inputs inputs;

  /** By input, partition and offset. */
  private final int[][][][] blocks;

  private final ArrayDeque<int[]> spare = new ArrayDeque<>();

  public RowsByEvent(Inputs inputs) {
    this.inputs = inputs;
    blocks = new int[inputs.count()][][][];
    Arrays.setAll(
        blocks,
        input ->
            IntStream.of(inputs.lengths(input))
                .mapToObj(RowsByEvent::blanks)
                .toArray(int[][][]::new));
  }

  private static int[][] blanks(int events) {
    int[][] all = new int[(events >> BLOCK_BITS) + 1][];
    Arrays.fill(all, BLANK);
    return all;
  }

  /** As {@link Inputs#eventOf}. */
  public long eventOf(long lineage) {
    return inputs.eventOf(lineage);
  }

  /** Its row, or {@link KeyedRows#NONE}. */
  public int get(long event) {
    int offset = EventIds.offset(event);
    return partitionOf(event)[offset >> BLOCK_BITS][offset & BLOCK_MASK] - 1;
  }

  /** The row may be {@link KeyedRows#NONE}. */
  public void set(long event, int row) {
    int[][] partition = partitionOf(event);
    int number = EventIds.offset(event) >> BLOCK_BITS;
    int at = EventIds.offset(event) & BLOCK_MASK;
    if (partition[number] == BLANK) {
      partition[number] = spare.isEmpty() ? BLANK.clone() : spare.pop();
    }
    int[] block = partition[number];
    block[COUNT] += Integer.signum(row + 1) - Integer.signum(block[at]);
    block[at] = row + 1;
    if (block[COUNT] == 0) {
      spare.push(block);
      partition[number] = BLANK;
    }
  }

  private int[][] partitionOf(long event) {
    return blocks[EventIds.input(event)][EventIds.partition(event)];
  }
}
