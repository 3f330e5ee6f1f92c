package com.acme;

import com.acme.Kit.*;
import dev.tidemark.api.contract.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.locks.*;
import org.apache.flink.api.common.eventtime.*;
import org.apache.flink.api.common.functions.*;
import org.apache.flink.api.common.state.*;
import org.apache.flink.runtime.state.*;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.*;
import org.apache.flink.streaming.api.functions.*;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.*;
import org.apache.flink.streaming.api.functions.windowing.*;
import org.apache.flink.streaming.api.windowing.assigners.*;
import org.apache.flink.streaming.api.windowing.triggers.*;
import org.apache.flink.streaming.api.windowing.windows.*;
import org.apache.flink.util.Collector;

public final class Job {
  public static class Row {
    public String card;
    public long id;
    public long total;
  }

  static Row row(Pay p, long t) {
    Row r = new Row();
    r.card = p.card;
    r.id = p.id;
    r.total = t;
    return r;
  }

  static class Unkeyed implements MapFunction<Pay, Row>, CheckpointedFunction {
    HashMap<String, Long> totals = new HashMap<>();
    transient ListState<Row> saved;

    public Row map(Pay p) {
      return row(p, totals.merge(p.card, p.cents, Long::sum));
    }

    public void snapshotState(FunctionSnapshotContext c) throws Exception {
      saved.clear();
      for (var e : totals.entrySet()) {
        Row r = new Row();
        r.card = e.getKey();
        r.total = e.getValue();
        saved.add(r);
      }
    }

    public void initializeState(FunctionInitializationContext c) throws Exception {
      saved = c.getOperatorStateStore().getListState(new ListStateDescriptor<>("t", Row.class));
      for (Row r : saved.get()) totals.put(r.card, r.total);
    }
  }

  static class Sorted extends KeyedProcessFunction<String, Pay, Row> {
    final long step;

    Sorted(long s) {
      step = s;
    }

    transient ListState<Pay> held;
    transient ValueState<Long> sum;

    public void open(OpenContext c) {
      held = getRuntimeContext().getListState(new ListStateDescriptor<>("h", Pay.class));
      sum = getRuntimeContext().getState(new ValueStateDescriptor<>("s", Long.class));
    }

    public void processElement(Pay p, Context c, Collector<Row> o) throws Exception {
      held.add(p);
      c.timerService()
          .registerEventTimeTimer(step == 0 ? p.ts : Math.floorDiv(p.ts, step) * step + step);
    }

    public void onTimer(long t, OnTimerContext c, Collector<Row> o) throws Exception {
      TreeMap<Long, List<Pay>> due = new TreeMap<>();
      List<Pay> rest = new ArrayList<>();
      for (Pay p : held.get())
        if (p.ts <= t) due.computeIfAbsent(p.ts, k -> new ArrayList<>()).add(p);
        else rest.add(p);
      long s = sum.value() == null ? 0 : sum.value();
      for (var l : due.values()) {
        for (Pay p : l) s += p.cents;
        for (Pay p : l) o.collect(row(p, s));
      }
      sum.update(s);
      held.update(rest);
    }
  }

  static class Geo {
    final long from, to;
    final List<String> tags = new ArrayList<>();

    Geo(long f) {
      from = f;
      to = f + 1;
    }
  }

  static class Big {
    static final Map<Long, Geo> T = new HashMap<>();

    static {
      for (long i = 0; i < 1_000_000; i++) T.put(i, new Geo(i));
    }
  }

  static class Mid {
    static final Map<Long, Geo> T = new HashMap<>();

    static {
      for (long i = 0; i < 200_000; i++) T.put(i, new Geo(i));
    }
  }

  static class Down {
    static final ReentrantReadWriteLock L = new ReentrantReadWriteLock();
    static final Map<Long, Long> C = new HashMap<>();

    static long of(long k) {
      L.readLock().lock();
      if (!C.containsKey(k)) {
        L.readLock().unlock();
        L.writeLock().lock();
        try {
          if (!C.containsKey(k)) C.put(k, k);
          L.readLock().lock();
        } finally {
          L.writeLock().unlock();
        }
      }
      try {
        return C.get(k);
      } finally {
        L.readLock().unlock();
      }
    }
  }

  static class Try {
    static final ReentrantLock L = new ReentrantLock();
    static final java.text.DecimalFormat F = new java.text.DecimalFormat("0");

    static long of(long k) {
      String s;
      L.lock();
      try {
        L.lock();
        try {
          s = F.format(k);
        } finally {
          L.unlock();
        }
        return F.parse(s).longValue();
      } catch (java.text.ParseException e) {
        throw new IllegalStateException(F.toPattern());
      } finally {
        L.unlock();
      }
    }
  }

  static class Syn {
    static final java.text.DecimalFormat F = new java.text.DecimalFormat("0");

    static long of(long k) {
      for (int i = 0; i < 3; i++) {
        synchronized (F) {
          try {
            if (k < 0) continue;
            return F.parse(F.format(k)).longValue();
          } catch (java.text.ParseException e) {
            F.format(1);
          }
        }
      }
      return k;
    }
  }

  record Rules(String name, Set<Long> blocked) {}

  static class Hashing extends RichMapFunction<Pay, Row> {
    transient Rules rules;
    transient Map<Rules, Long> by;

    public void open(OpenContext c) {
      var b =
          org.apache.flink.shaded.guava31.com.google.common.collect.ImmutableSet.<Long>builder();
      for (long i = 0; i < 300_000; i++) b.add(i);
      rules = new Rules("a", b.build());
      by = new HashMap<>();
    }

    public Row map(Pay p) {
      return row(p, p.cents + by.computeIfAbsent(rules, r -> 0L));
    }
  }

  public static void main(String[] a) throws Exception {
    Kit kit = new Kit(a);
    DataStream<Pay> in =
        kit.is("mono")
            ? kit.read(
                "pay",
                Pay.class,
                WatermarkStrategy.<Pay>forMonotonousTimestamps()
                    .withIdleness(Duration.ofMinutes(2))
                    .withTimestampAssigner((p, s) -> p.ts))
            : kit.is("kafkatime")
                ? kit.read("pay", Pay.class, WatermarkStrategy.<Pay>forMonotonousTimestamps())
                : kit.payments();
    DataStream<Row> out;
    if (kit.is("copy")) out = in.map(p -> row(p, p.cents));
    else if (kit.is("big")) out = in.map(p -> row(p, Big.T.get(p.cents).from));
    else if (kit.is("mid")) out = in.map(p -> row(p, Mid.T.get(p.cents).from));
    else if (kit.is("locks")) out = in.map(p -> row(p, Syn.of(Try.of(Down.of(p.cents)))));
    else if (kit.is("hash")) out = in.map(new Hashing());
    else {
      var s =
          Kit.guarded(in, p -> p.card, "g")
              .process(new Sorted(kit.is("sec") ? 1000 : kit.is("one") ? 1 : 0))
              .uid("s");
      if (kit.is("own")) s.setParallelism(7);
      out = s;
    }
    kit.write(out, "out");
    kit.flink.execute();
  }
}
