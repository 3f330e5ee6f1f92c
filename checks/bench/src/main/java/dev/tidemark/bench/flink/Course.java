package dev.tidemark.bench.flink;

import java.util.List;

/** What a job's sources go through, in a trial and on a real cluster. */
enum Course {
  /** They read what is there, and end. */
  BACKFILL(true, false),
  /** The same with aligned watermarks, and a task crashes after the first checkpoint. */
  ALIGNED_BACKFILL(true, true),
  /** Halfway, the job goes to another parallelism by a savepoint. Then a partition is added. */
  GROWTH(false, false),
  /** Halfway, a task crashes. */
  CRASH(false, false);

  final boolean bounded;
  private final boolean aligned;

  Course(boolean bounded, boolean aligned) {
    this.bounded = bounded;
    this.aligned = aligned;
  }

  /** The job's options that have the value "yes". */
  List<String> options() {
    return aligned ? List.of("bounded", "aligned") : bounded ? List.of("bounded") : List.of();
  }
}
