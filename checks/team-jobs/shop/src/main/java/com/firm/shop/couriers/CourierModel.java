package com.firm.shop.couriers;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows that the job must write. */
public final class CourierModel implements SequentialModel {
  private static final long TEN_MINUTES = 600_000;

  private record Report(long time, long id, long speed) {}

  private static final class Courier {
    final List<Report> waiting = new ArrayList<>();
    String state = "OFFLINE";
    long lastPing;
    long pings;
    long stops;
  }

  private final Map<String, Courier> couriers = new HashMap<>();

  @Override
  public void onEvent(String input, Values ping, Context context) {
    if (context.time() > context.watermark()) {
      Courier courier = couriers.computeIfAbsent(context.key(), name -> new Courier());
      courier.waiting.add(new Report(context.time(), ping.getLong("id"), ping.getLong("speed")));
      context.setTimer(context.time());
      context.setTimer(context.time() + TEN_MINUTES);
    }
  }

  @Override
  public void onTimer(Context context) {
    long now = context.time();
    Courier courier = couriers.get(context.key());
    String before = courier.state;
    List<Report> due =
        courier.waiting.stream()
            .filter(report -> report.time() <= now)
            .sorted(Comparator.comparingLong(Report::id))
            .toList();
    for (Report report : due) {
      boolean stopped = report.speed() < 4;
      if (stopped && courier.state.equals("MOVING")) {
        courier.stops++;
      }
      courier.state = stopped ? "STOPPED" : "MOVING";
      courier.pings++;
      courier.lastPing = now;
      courier.waiting.remove(report);
    }
    if (now >= courier.lastPing + TEN_MINUTES) {
      courier.state = "OFFLINE";
    }
    if (!courier.state.equals(before)) {
      context.emit(
          "couriers",
          Map.of(
              "courier",
              context.key(),
              "state",
              courier.state,
              "since",
              now,
              "pings",
              courier.pings,
              "stops",
              courier.stops));
    }
  }
}
