package dev.tidemark.worker.supervision;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** What the operating system says that a process uses. Where it does not say, that is 0. */
final class Usage {
  private Usage() {}

  static long cpuMillis(ProcessHandle process) {
    return process.info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
  }

  /** Mapped files are left out: runners share them, and the kernel can drop them. */
  static long residentMebibytes(ProcessHandle process) {
    return FreeMemory.figure(proc(process, "status").toString(), "RssAnon:").orElse(0L) >> 10;
  }

  /** Asks Linux to kill this process before its supervisor when the machine runs out of memory. */
  static void makeExpendable(ProcessHandle process) {
    try {
      Files.writeString(proc(process, "oom_score_adj"), "900");
    } catch (IOException notLinuxOrGone) {
      // Only a preference.
    }
  }

  private static Path proc(ProcessHandle process, String file) {
    return Path.of("/proc", Long.toString(process.pid()), file);
  }
}
