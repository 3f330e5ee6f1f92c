package com.acme;

import com.acme.Kit.Pay;
import java.text.SimpleDateFormat;
import java.util.*;
import java.util.concurrent.locks.*;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;

/** Copies payments through two tasks, which both use one static helper. */
public final class Job {
  static final SimpleDateFormat TIME = new SimpleDateFormat("yyyy-MM-dd HH:mm:ss");

  static String times(long ts) {
    String paid;
    synchronized (TIME) {
      paid = TIME.format(new Date(ts));
    }
    String due = TIME.format(new Date(ts + 86_400_000)); // No lock.
    synchronized (TIME) { // THIRD
      due += TIME.format(new Date(ts + 172_800_000)); // THIRD
    } // THIRD
    return paid + due;
  }

  static class Step implements MapFunction<Pay, Pay> {
    private final boolean control;

    Step(boolean control) {
      this.control = control;
    }

    @Override
    public Pay map(Pay pay) {
      times(pay.ts);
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
            .map(new Step(kit.is("control")))
            .uid("second"),
        "copies");
    kit.flink.execute();
  }
}
