package dev.tidemark.oracle;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.oracle.ScriptedJob.Fact;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Sums x by key in windows of 20 s, with 40 s of lateness. It is restarted now and then, and meets
 * other watermarks in each history. The task that was replaced runs on as a zombie. Its rows go to
 * a sink that a test may doctor.
 */
public final class SummingJob {
  static final long SIZE = 20_000;
  static final long LATENESS = 40_000;

  /** Who writes a row. */
  enum Writer {
    SURVIVOR,
    LOST,
    ZOMBIE
  }

  record Row(int output, Map<String, Object> fields, long lineage, Writer writer) {
    boolean lost() {
      return writer == Writer.LOST;
    }

    List<Object> window() {
      return Arrays.asList(output, fields.get("k"), fields.get("start"));
    }

    Row with(String field, Object value) {
      Map<String, Object> changed = new TreeMap<>(fields);
      changed.put(field, value);
      return new Row(output, changed, lineage, writer);
    }
  }

  private record Pane(long key, Object keyText, long start, long sum, long lineage) {}

  private final ScriptedJob job;
  private Random random;
  private final Consumer<Row> sink;
  private Map<List<Long>, Pane> panes = new LinkedHashMap<>();
  private Writer writer = Writer.SURVIVOR;

  /** Whether a zombie comes back only after its successor's first checkpoint. */
  boolean zombiesWait = true;

  boolean crashes = true;
  Runnable afterWatermark = () -> {};

  /** Whether its watermarks leave every event on time, if the workload has no late ones. */
  private final boolean punctual;

  SummingJob(ScriptedJob job, long seed, boolean punctual, Consumer<Row> sink) {
    this.punctual = punctual;
    this.job = job;
    this.sink = sink;
    random = new Random(seed);
  }

  void run() {
    Runnable zombie = () -> {};
    while (takeSome()) {
      job.checkpoint();
      zombie.run();
      zombie = random.nextInt(3) == 0 && crashes ? crash() : () -> {};
      if (!zombiesWait) {
        zombie.run();
        zombie = () -> {};
      }
    }
    advance(Long.MAX_VALUE);
  }

  /** Returns what its zombie does. */
  private Runnable crash() {
    Map<List<Long>, Pane> saved = new LinkedHashMap<>(panes);
    writer = Writer.LOST;
    takeSome();
    Consumer<Runnable> asZombie = job.restartLeavingZombies();
    writer = Writer.SURVIVOR;
    Map<List<Long>, Pane> lost = panes;
    panes = saved;
    return () -> {
      Map<List<Long>, Pane> live = panes;
      Random own = random;
      panes = lost;
      random = new Random(lost.size());
      writer = Writer.ZOMBIE;
      asZombie.accept(this::takeSome);
      panes = live;
      random = own;
      writer = Writer.SURVIVOR;
    };
  }

  private boolean takeSome() {
    for (int left = 20; left > 0; left--) {
      Fact event = job.read(0);
      if (event == null) {
        return false;
      }
      take(event);
      if (random.nextInt(3) == 0) {
        advance(event.time() - random.nextInt(10_000) - (punctual ? 5_001 : 0));
      }
    }
    return true;
  }

  private void take(Fact event) {
    job.arrive(event, event.key());
    long start = Math.floorDiv(event.time(), SIZE) * SIZE;
    if (job.watermark() >= start + SIZE - 1 + LATENESS) {
      sink.accept(
          new Row(1, Map.of("x", event.get("x"), "t", event.time()), event.lineage(), writer));
      return;
    }
    Pane pane =
        panes.merge(
            List.of(event.key(), start),
            new Pane(
                event.key(),
                Objects.requireNonNull(event.fields().get("k")),
                start,
                event.get("x"),
                event.lineage()),
            (a, b) -> new Pane(a.key, a.keyText, start, a.sum + b.sum, a.lineage + b.lineage));
    if (job.watermark() >= start + SIZE - 1) {
      fire(pane);
    }
  }

  private void advance(long to) {
    long before = job.watermark();
    job.advance(
        to,
        () ->
            panes.values().stream()
                .filter(pane -> before < pane.start + SIZE - 1 && pane.start + SIZE - 1 <= to)
                .sorted(Comparator.comparingLong(Pane::start))
                .forEach(this::fire));
    afterWatermark.run();
  }

  private void fire(Pane pane) {
    job.fire(0, pane.lineage, pane.start + SIZE, pane.key);
    sink.accept(
        new Row(
            0,
            Map.of("k", pane.keyText, "start", pane.start, "sum", pane.sum),
            pane.lineage,
            writer));
  }

  /** The same requirement, as a user would write it. */
  public static final class Model implements SequentialModel {
    private final Map<List<Object>, Long> sums = new HashMap<>();

    @Override
    public void onEvent(String input, Values event, Context context) {
      long stamp = Math.floorDiv(context.time(), SIZE) * SIZE + SIZE - 1;
      if (context.watermark() >= stamp + LATENESS) {
        context.emit("late", Map.of("x", event.getLong("x"), "t", context.time()));
        return;
      }
      sums.merge(List.of(context.key(), stamp), event.getLong("x"), Long::sum);
      if (context.watermark() >= stamp) {
        emit(stamp, context);
      } else {
        context.setTimer(stamp);
      }
    }

    @Override
    public void onTimer(Context context) {
      emit(context.time(), context);
    }

    private void emit(long stamp, Context context) {
      long sum = sums.getOrDefault(List.<Object>of(context.key(), stamp), 0L);
      context.emit("totals", Map.of("k", context.key(), "start", stamp + 1 - SIZE, "sum", sum));
    }
  }
}
