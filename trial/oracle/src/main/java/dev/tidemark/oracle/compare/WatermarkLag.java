package dev.tidemark.oracle.compare;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.taps.TaskView;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.workload.EventIds;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds an input whose watermarks always trail those of the contract. The rows are then right, but
 * all of them come late.
 *
 * <p>A comparison does not know which records a job drops before it makes watermarks. So a single
 * watermark that comes near the contract's clears its input.
 */
final class WatermarkLag {
  private static final long PATIENCE_MILLIS = 60_000;

  /** With fewer, the newest records may have been dropped each time by chance. */
  private static final int MANY_STEPS = 20;

  /** A job may keep event time in a local zone, which is some of these behind UTC. */
  private static final long ZONE_MILLIS = 30 * 60_000;

  private static final class Input {
    final String name;
    final Contract.Input terms;
    long leastMillis = Long.MAX_VALUE;
    long steps;
    double steppedMillis;

    Input(Map.Entry<String, Contract.Input> input) {
      name = input.getKey();
      terms = input.getValue();
    }

    boolean lags() {
      return terms.time() != null
          && steps >= MANY_STEPS
          && leastMillis % ZONE_MILLIS > PATIENCE_MILLIS + steppedMillis / steps;
    }
  }

  /** One task in one attempt. It counts only if it is told of records. */
  final class Maker {
    private final TaskView task;

    /** By the id of each partition's first event. */
    private final Long2LongMap newest = new Long2LongOpenHashMap();

    private long claimed = Long.MIN_VALUE;

    private Maker(TaskView task) {
      this.task = task;
      newest.defaultReturnValue(Long.MIN_VALUE);
    }

    void took(long id, long time) {
      long partition = EventIds.of(EventIds.input(id), EventIds.partition(id), 0);
      newest.put(partition, Math.max(time, newest.get(partition)));
    }

    void sent(long watermark) {
      if (newest.isEmpty()
          || watermark <= claimed
          || watermark == Long.MAX_VALUE
          || task.nowMillis() >= endMillis) {
        return;
      }
      long allowed = Long.MAX_VALUE;
      for (Long2LongMap.Entry each : newest.long2LongEntrySet()) {
        long disorder = inputOf(each.getLongKey()).terms.watermarks().disorderMillis();
        allowed = Math.min(allowed, each.getLongValue() - disorder);
      }
      // In doubles, since a generator may send nearly the lowest long.
      long behind = (long) ((double) allowed - watermark);
      for (Input input : newest.keySet().longStream().mapToObj(this::inputOf).distinct().toList()) {
        input.leastMillis = Math.min(input.leastMillis, behind);
        if (claimed != Long.MIN_VALUE) {
          input.steps++;
          input.steppedMillis += (double) watermark - claimed;
        }
      }
      claimed = watermark;
    }

    private Input inputOf(long id) {
      return inputs.get(EventIds.input(id));
    }
  }

  private final List<Input> inputs;
  private final long endMillis;

  WatermarkLag(Spec spec, long endMillis) {
    this.endMillis = endMillis;
    inputs = spec.contract().inputs().entrySet().stream().map(Input::new).toList();
  }

  Maker taskStarted(TaskView task) {
    return new Maker(task);
  }

  void report(Findings findings) {
    inputs.stream()
        .filter(Input::lags)
        .forEach(input -> findings.add(FindingKind.BAD_WATERMARK, () -> evidence(input)));
  }

  private Evidence evidence(Input input) {
    long disorder = input.terms.watermarks().disorderMillis();
    return new Evidence(
            "Every watermark of '%s' was further behind its events than the input's 'watermarks' allow, so rows come late. Check the job's bound on disorder, and if it is meant, give it as the input's 'disorder'."
                .formatted(input.name))
        .at(endMillis)
        .expected(Quantities.spellDuration(disorder) + " behind")
        .actual(
            "at least "
                + Quantities.spellDuration((input.leastMillis / 1_000 + disorder / 1_000) * 1_000));
  }
}
