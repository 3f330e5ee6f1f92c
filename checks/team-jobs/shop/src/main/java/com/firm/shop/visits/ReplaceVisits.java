package com.firm.shop.visits;

import java.util.Iterator;
import java.util.Map;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Upserts a visit, and deletes the shorter ones that a late view has merged into it. */
final class ReplaceVisits extends ProcessWindowFunction<Visit, VisitChange, String, TimeWindow> {
  private static final long serialVersionUID = 1;

  private final MapStateDescriptor<Long, Long> endsByStart =
      new MapStateDescriptor<>("written", Types.LONG, Types.LONG);
  private final boolean deletes;

  ReplaceVisits(boolean deletes) {
    this.deletes = deletes;
  }

  @Override
  public void process(
      String shopper, Context context, Iterable<Visit> tallies, Collector<VisitChange> out)
      throws Exception {
    Visit visit = tallies.iterator().next();
    visit.shopper = shopper;
    visit.start = context.window().getStart();
    visit.end = context.window().getEnd();
    MapState<Long, Long> written = context.globalState().getMapState(endsByStart);
    for (Iterator<Map.Entry<Long, Long>> earlier = written.iterator(); earlier.hasNext(); ) {
      Map.Entry<Long, Long> bounds = earlier.next();
      long start = bounds.getKey();
      long end = bounds.getValue();
      if (start >= visit.start && end <= visit.end && end - start < visit.end - visit.start) {
        earlier.remove();
        if (deletes) {
          out.collect(VisitChange.delete(shopper, start, end));
        }
      }
    }
    written.put(visit.start, visit.end);
    out.collect(VisitChange.upsert(visit));
  }

  @Override
  public void clear(Context context) throws Exception {
    context.globalState().getMapState(endsByStart).remove(context.window().getStart());
  }
}
