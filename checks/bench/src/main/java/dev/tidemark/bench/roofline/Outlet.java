package dev.tidemark.bench.roofline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** Hands a step's records to its readers, with no copy. */
final class Outlet implements Collector<Object> {
  interface Reader {
    void take(Object record, long time) throws Exception;
  }

  final List<Reader> readers = new ArrayList<>();
  long time;
  private final Map<String, Outlet> sides = new HashMap<>();

  Outlet side(OutputTag<?> tag) {
    Outlet side = sides.computeIfAbsent(tag.getId(), id -> new Outlet());
    side.time = time;
    return side;
  }

  Outlet at(long now) {
    time = now;
    return this;
  }

  @Override
  public void collect(Object record) {
    try {
      for (int i = 0; i < readers.size(); i++) {
        readers.get(i).take(record, time);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {}
}
