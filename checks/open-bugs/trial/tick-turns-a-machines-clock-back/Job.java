package com.acme;

import com.acme.Kit.Pay;
import java.util.*;
import java.util.concurrent.locks.*;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;

/** Copies payments through two tasks, which both use one static helper. */
public final class Job {
  private static long last;
  private static long serial;

  /** The usual Snowflake generator, here for trace ids. */
  static synchronized long nextId() {
    long now = System.currentTimeMillis();
    if (now < last) {
      throw new IllegalStateException("Clock moved backwards by " + (last - now) + " ms");
    }
    serial = now == last ? serial + 1 : 0;
    last = now;
    return now << 22 | serial;
  }

  static class Step implements MapFunction<Pay, Pay> {
    private final boolean control;

    Step(boolean control) {
      this.control = control;
    }

    @Override
    public Pay map(Pay pay) {
      if (!control) nextId();
      return pay;
    }
  }

  public static void main(String[] arguments) throws Exception {
    Kit kit = new Kit(arguments);
    kit.write(
        kit.payments()
            .map(new Step(kit.is("control")))
            .uid("first")
            .keyBy(pay -> pay.card, Types.STRING)
            .map(new Step(false))
            .uid("second"),
        "copies");
    kit.flink.execute();
  }
}
