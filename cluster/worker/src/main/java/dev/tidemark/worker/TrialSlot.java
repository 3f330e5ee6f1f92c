package dev.tidemark.worker;

import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What running leased trials needs of a {@code Slot}, whose methods say more. */
public interface TrialSlot {
  List<String> open(Subject subject) throws IOException, InterruptedException;

  Verdict run(Subject subject, long seed) throws IOException, InterruptedException;

  /** A sentence that names the first trace event at which two executions of the seed part. */
  String locateDivergence(Subject subject, long seed) throws IOException, InterruptedException;

  int process();

  int lastProcess();

  default @Nullable Reads lastReads() {
    return null;
  }

  long steps();

  void retire();

  void isolate(Subject subject);

  void rejoin();

  boolean lastWasShared();

  void cancel(long seed);

  void interrupt();
}
