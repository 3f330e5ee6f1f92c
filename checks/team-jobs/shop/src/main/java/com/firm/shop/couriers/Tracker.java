package com.firm.shop.couriers;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Takes a courier's pings in the order of their times, and emits each change of state. */
final class Tracker extends KeyedProcessFunction<String, Ping, CourierStatus> {
  private static final long serialVersionUID = 1;
  private static final long WALKING_SPEED = 4;
  private static final long SILENCE_MILLIS = 600_000;

  public enum State {
    OFFLINE,
    MOVING,
    STOPPED
  }

  /** What is known of a courier. */
  public static class Track {
    public State state = State.OFFLINE;
    public long lastPing;
    public long nextSilenceCheck;
    public long pings;
    public long stops;
  }

  private final boolean forgetsWhenOffline;
  private transient ListState<Ping> waiting;
  private transient ValueState<Track> tracks;
  private transient long startedAt;

  Tracker(boolean forgetsWhenOffline) {
    this.forgetsWhenOffline = forgetsWhenOffline;
  }

  @Override
  public void open(OpenContext context) {
    waiting = getRuntimeContext().getListState(new ListStateDescriptor<>("waiting", Ping.class));
    tracks = getRuntimeContext().getState(new ValueStateDescriptor<>("track", Track.class));
    startedAt = System.currentTimeMillis();
  }

  @Override
  public void processElement(Ping ping, Context context, Collector<CourierStatus> out)
      throws Exception {
    if (ping.time > context.timerService().currentWatermark()) {
      waiting.add(ping);
      context.timerService().registerEventTimeTimer(ping.time);
    }
  }

  @Override
  public void onTimer(long now, OnTimerContext context, Collector<CourierStatus> out)
      throws Exception {
    Track track = tracks.value();
    if (track == null) {
      track = new Track();
    }
    State before = track.state;
    for (Ping ping : takeDue(now)) {
      State next = ping.speed < WALKING_SPEED ? State.STOPPED : State.MOVING;
      if (next == State.STOPPED && track.state == State.MOVING) {
        track.stops++;
      }
      track.state = next;
      track.pings++;
      track.lastPing = now;
    }
    if (now >= track.lastPing + SILENCE_MILLIS) {
      track.state = State.OFFLINE;
    } else if (before == State.OFFLINE || now == track.nextSilenceCheck) {
      track.nextSilenceCheck = track.lastPing + SILENCE_MILLIS;
      context.timerService().registerEventTimeTimer(track.nextSilenceCheck);
    }
    if (track.state != before) {
      out.collect(status(context.getCurrentKey(), track, now));
    }
    tracks.update(forgetsWhenOffline && track.state == State.OFFLINE ? null : track);
  }

  private List<Ping> takeDue(long now) throws Exception {
    List<Ping> due = new ArrayList<>();
    List<Ping> later = new ArrayList<>();
    for (Ping ping : waiting.get()) {
      (ping.time <= now ? due : later).add(ping);
    }
    waiting.update(later);
    due.sort(Comparator.comparingLong(ping -> ping.id));
    return due;
  }

  private CourierStatus status(String courier, Track track, long since) {
    CourierStatus status = new CourierStatus();
    status.courier = courier;
    status.state = track.state.name();
    status.since = since;
    status.pings = track.pings;
    status.stops = track.stops;
    status.writer = startedAt;
    return status;
  }
}
