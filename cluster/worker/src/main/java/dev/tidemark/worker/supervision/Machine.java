package dev.tidemark.worker.supervision;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and memory that this process may use. The JVM applies a container's limits to both. */
public record Machine(int cores, long memoryMebibytes) {
  /** For the agent and the operating system. */
  private static final long RESERVED_MEBIBYTES = 384;

  public static Machine current() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new Machine(
        Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /** The share of its cores that was busy since the last call. */
  public static double recentLoad() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
  }

  /** One runner a core, or as many as fit in memory at their limit; never none. */
  public int runners(Limits limits) {
    return (int) Math.max(1, Math.min(cores, forRunnersMebibytes() / limits.residentMebibytes()));
  }

  long forRunnersMebibytes() {
    return memoryMebibytes - Math.max(RESERVED_MEBIBYTES, memoryMebibytes / 16);
  }
}
