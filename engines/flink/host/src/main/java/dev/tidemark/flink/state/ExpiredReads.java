package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.Tracer;
import java.util.List;
import org.apache.flink.runtime.state.ttl.TtlValue;

/** The tracer of a state with a time to live. It also notes the first read of an expired value. */
final class ExpiredReads extends StateWatcher {
  private final StateSite site;
  private final Expiries.Lifetime state;
  private boolean noted;

  ExpiredReads(Tracer tracer, StateSite site, Expiries.Lifetime state) {
    super(tracer);
    this.site = site;
    this.state = state;
  }

  @Override
  void beforeRead(Cell<?> cell) {
    if (noted) {
      return;
    }
    Object oldest =
        cell.value instanceof List<?> list && !list.isEmpty() ? list.get(0) : cell.value;
    if (oldest instanceof TtlValue<?> value
        && site.expiries().ages(state.state(), state.millis())
        && site.epochNowMillis() - value.getLastAccessTimestamp() >= state.millis()) {
      noted = true;
      site.expiries().readWhenExpired(state);
    }
  }
}
