package dev.tidemark.flink.kafka.source;

import dev.tidemark.api.Partition;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.taps.OrderTap;
import dev.tidemark.taps.Place;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/**
 * Reads its partitions in turn, each until the simulator says that it has had its share. Each has
 * an output of its own, which is how Flink runs the job's watermark strategy for each partition.
 */
final class LogReader<T> implements SourceReader<T, LogSplit> {
  private final RunningTask task;
  private final List<String> inputs;
  private final RecordDecoder<T> decoder;
  private final SourceEnd end;
  private final Seeker seeker;
  private final Assignments assignments;
  private final boolean committedOnly;
  private final Lifetime lifetime;
  private final List<LogSplit> assigned = new ArrayList<>();
  private final List<Cursor> cursors = new ArrayList<>();
  private final Set<String> paused = new HashSet<>();
  private int turn;
  private int finished;
  private boolean waitsForOthers;
  private long asksAgainAtMillis;
  private long endsAtMillis;
  private int waitsBegun;

  LogReader(
      RunningTask task,
      List<String> inputs,
      RecordDecoder<T> decoder,
      SourceEnd end,
      Seeker seeker,
      Assignments assignments,
      boolean committedOnly,
      Lifetime lifetime) {
    this.assignments = assignments;
    this.committedOnly = committedOnly;
    this.lifetime = lifetime;
    this.seeker = seeker;
    this.task = task;
    this.inputs = inputs;
    this.decoder = decoder;
    this.end = end;
  }

  @Override
  public InputStatus pollNext(ReaderOutput<T> output) throws IOException {
    if (assignments.awaitsAny()) {
      assignments.takeFound(end).forEach(this::assign);
    }
    while (cursors.size() < assigned.size()) {
      cursors.add(new Cursor(assigned.get(cursors.size()), output));
    }
    if (cursors.isEmpty()) {
      return pollWithoutPartitions(output);
    }
    if (seeker.autoCommitIsDue()) {
      cursors.forEach(cursor -> seeker.commit(cursor.position()));
    }
    int dryInARow = 0;
    while (dryInARow < cursors.size()) {
      if (!cursors.get(turn).emitNext(output)) {
        turn = (turn + 1) % cursors.size();
        dryInARow++;
      } else if (task.hasMail()) {
        // Without mail, Flink would only ask again at once.
        return InputStatus.MORE_AVAILABLE;
      } else {
        dryInARow = 0;
      }
    }
    return finished == cursors.size() && !assignments.awaitsAny()
        ? endInput(output)
        : InputStatus.NOTHING_AVAILABLE;
  }

  /** Flink drops the final watermark of an idle source, and the last windows would never fire. */
  private InputStatus endInput(ReaderOutput<T> output) {
    if (waitsForOtherReaders() || lingers()) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    if (lifetime == Lifetime.BOUNDED) {
      task.host().beforeEndOfInput();
    } else if (lifetime == Lifetime.ENDLESS && task.host().offsets().anyTopicMayGoIdle()) {
      task.endTime();
    }
    output.markActive();
    return InputStatus.END_OF_INPUT;
  }

  /**
   * While the others are idle, one reader's end would be the end of time for the whole job, with
   * events still to come. No endless source does that.
   */
  private boolean endsWithOtherReaders() {
    return lifetime == Lifetime.ENDLESS
        && inputs.stream().allMatch(task.host().offsets()::mayGoIdle);
  }

  private boolean waitsForOtherReaders() {
    if (!endsWithOtherReaders()) {
      return false;
    }
    long nowMillis = task.host().nowMillis();
    if (nowMillis >= asksAgainAtMillis) {
      long millis = task.host().offsets().millisUntilAllIsRead();
      asksAgainAtMillis = nowMillis + millis;
      if (millis > 0) {
        task.host().schedule(millis, task.host()::wake);
      }
    }
    return nowMillis < asksAgainAtMillis;
  }

  private boolean lingers() {
    long nowMillis = task.host().nowMillis();
    while (lifetime == Lifetime.ENDLESS
        && nowMillis >= endsAtMillis
        && waitsBegun < task.lingering().size()) {
      long millis = task.lingering().get(waitsBegun++).getAsLong();
      endsAtMillis = nowMillis + millis;
      if (millis > 0) {
        task.host().schedule(millis, task.host()::wake);
      }
    }
    return nowMillis < endsAtMillis;
  }

  private InputStatus pollWithoutPartitions(ReaderOutput<T> output) {
    if (end.isReached()) {
      return endInput(output);
    }
    if (!waitsForOthers && task.spareReadersIdle()) {
      waitsForOthers = true;
      output.markIdle();
    }
    return InputStatus.NOTHING_AVAILABLE;
  }

  /** Finished partitions stay in the state, so that every start of the job accounts for them. */
  @Override
  public List<LogSplit> snapshotState(long checkpoint) {
    List<LogSplit> state = new ArrayList<>(assigned);
    for (int i = 0; i < cursors.size(); i++) {
      state.set(i, assigned.get(i).at(cursors.get(i).nextOffset));
    }
    seeker.snapshotTaken(checkpoint, state);
    return state;
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    seeker.checkpointCompleted(checkpoint);
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return task.nextStep();
  }

  @Override
  public void addSplits(List<LogSplit> splits) {
    splits.forEach(split -> assign(seeker.restored(split)));
    task.host().wake();
  }

  private void assign(LogSplit split) {
    assigned.add(split);
    end.assigned(split);
  }

  @Override
  public void start() {
    assignments.awaitNew();
    end.readerStarted();
    task.host().wake();
  }

  @Override
  public void pauseOrResumeSplits(Collection<String> toPause, Collection<String> toResume) {
    paused.addAll(toPause);
    paused.removeAll(toResume);
    cursors.forEach(cursor -> cursor.paused = paused.contains(cursor.split.splitId()));
    task.host().offsets().pausesPartitions(!paused.isEmpty());
    if (!toResume.isEmpty()) {
      task.host().wake();
    }
  }

  @Override
  public void notifyNoMoreSplits() {}

  @Override
  public void close() {}

  /** One open partition. Elements get the record's timestamp, as Kafka's emitter gives them. */
  private final class Cursor implements Collector<T> {
    private final LogSplit split;
    private final Partition partition;
    private final SourceOutput<T> splitOutput;
    private final long firstOffset;
    private final @Nullable Supplier<Place> places;
    private @Nullable Place place;
    private long nextOffset;
    private long timestamp;
    private boolean paused;
    private boolean released;
    private boolean timeEnded;

    Cursor(LogSplit split, ReaderOutput<T> output) {
      this.split = split;
      this.firstOffset = seeker.seek(split);
      this.partition =
          committedOnly
              ? task.host().log().open(split.input(), split.partition(), firstOffset)
              : task.host()
                  .offsets()
                  .openUncommitted(split.input(), split.partition(), firstOffset);
      this.splitOutput = output.createOutputForSplit(split.splitId());
      this.nextOffset = split.offset();
      OrderTap order = task.order();
      places = order == null ? null : order.partitionOf(split.input());
    }

    LogSplit position() {
      return split.at(Math.max(firstOffset, nextOffset));
    }

    boolean emitNext(ReaderOutput<T> output) throws IOException {
      if (released || paused) {
        return false;
      }
      if (partition.next()) {
        task.recordArrives();
        timestamp = partition.timestamp();
        place = places == null ? null : places.get();
        task.setLineage(partition.lineage());
        decoder.decode(split.topic(), split.partition(), partition, this);
        nextOffset = partition.offset() + 1;
        return true;
      }
      if (lifetime == Lifetime.BRIEF && !timeEnded && !partition.lagging()) {
        // Flink sends this when a source ends.
        timeEnded = true;
        splitOutput.emitWatermark(Watermark.MAX_WATERMARK);
      }
      if (partition.finished()) {
        released = true;
        finished++;
        // A reader that waits can go idle only through a partition that it still has.
        if (finished < cursors.size() || !endsWithOtherReaders()) {
          output.releaseOutputForSplit(split.splitId());
        }
        end.partitionFinished();
        if (end.isReached()) {
          task.doubts().ended(inputs);
        }
      }
      return false;
    }

    @Override
    public void collect(T element) {
      // A decoder may emit several elements, and the chain may have changed the register.
      task.setLineage(partition.lineage());
      task.setPlace(place);
      splitOutput.collect(element, timestamp);
    }

    @Override
    public void close() {}
  }
}
