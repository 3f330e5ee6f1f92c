package com.example.generated;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Passes rows on by the twenty, and before each barrier. It keeps no state, and expects no end. */
final class Batch extends AbstractStreamOperator<Item>
    implements OneInputStreamOperator<Item, Item> {
  private static final long serialVersionUID = 1;
  private static final int SIZE = 20;

  private final List<StreamRecord<Item>> held = new ArrayList<>();

  @Override
  public void processElement(StreamRecord<Item> row) {
    held.add(row.copy(row.getValue()));
    if (held.size() == SIZE) {
      flush();
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpoint) {
    flush();
  }

  private void flush() {
    held.forEach(output::collect);
    held.clear();
  }
}
