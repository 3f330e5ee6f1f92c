package dev.tidemark.flink.kafka.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceSplit;
import org.jspecify.annotations.Nullable;

/**
 * Hands the log's records straight to the job's decoder: its partitions in turn, each until the
 * simulator says that it has had its share. It reads for a stand-in and for a FlinkKafkaConsumer.
 * For a KafkaSource it is a shortcut; journal/the-real-source.md has what that saves.
 */
final class DirectReader<T> extends LogReader<T> {
  private final RecordDecoder<T> decoder;
  private final @Nullable Enumeration enumeration;
  private int turn;

  DirectReader(Setting setting, RecordDecoder<T> decoder) {
    super(setting);
    this.decoder = decoder;
    enumeration = setting.fetching().enumeration();
  }

  @Override
  boolean emitSome(ReaderOutput<T> output) throws IOException {
    int dryInARow = 0;
    while (dryInARow < open.size()) {
      if (!emitNext(open.get(turn), output)) {
        turn = (turn + 1) % open.size();
        dryInARow++;
      } else if (task.hasMail()) {
        // Without mail, Flink would only ask again at once.
        return true;
      } else {
        dryInARow = 0;
      }
    }
    return false;
  }

  private boolean emitNext(OpenPartition<T> partition, ReaderOutput<T> output) throws IOException {
    if (partition.released || partition.paused) {
      return false;
    }
    if (!partition.take()) {
      settle(partition, output);
      return false;
    }
    LogSplit split = partition.split;
    decoder.decode(split.topic(), split.partition(), partition.records, partition);
    partition.nextOffset = partition.records.offset() + 1;
    return true;
  }

  @Override
  void taken(List<LogSplit> splits) {}

  @Override
  List<LogSplit> positions(long checkpoint) {
    List<LogSplit> state = new ArrayList<>(assigned);
    for (int i = 0; i < open.size(); i++) {
      LogSplit split = assigned.get(i).at(open.get(i).nextOffset);
      SourceSplit own = split.own();
      state.set(
          i,
          enumeration == null || own == null
              ? split
              : split.with(enumeration.parts().at(own, split.offset())));
    }
    seeker.snapshotTaken(checkpoint, state);
    return state;
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    seeker.checkpointCompleted(checkpoint);
  }

  @Override
  public void notifyNoMoreSplits() {}

  @Override
  public void close() {}
}
