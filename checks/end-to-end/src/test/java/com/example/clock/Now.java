package com.example.clock;

import org.apache.flink.streaming.api.TimerService;

/** Reads the clock as a team's own code. The tests' other jobs count as a library's. */
public final class Now {
  private Now() {}

  public static long byTheJdk() {
    return System.currentTimeMillis();
  }

  public static long byFlink(TimerService timers) {
    return timers.currentProcessingTime();
  }
}
