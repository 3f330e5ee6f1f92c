package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import org.jspecify.annotations.Nullable;

/**
 * Who a worker is. Every message of a worker carries it, so a new leader needs no registration.
 *
 * @param id unique among the live workers
 * @param slots how many trials it runs at once
 * @param heapMebibytes the most heap that it gives a trial; 0 if it states no limits
 * @param stallSeconds the CPU time that it lets a trial spend without a step
 * @param process a random number that it draws at each start
 * @param start null if it cannot tell which machine it is on
 */
public record WorkerInfo(
    String id,
    String harness,
    int slots,
    int heapMebibytes,
    int stallSeconds,
    int process,
    @Nullable Start start) {

  /**
   * Where and when the process began.
   *
   * @param machine equal for all containers on one running kernel
   */
  public record Start(int machine, long epochMillis) {}

  @JsonCreator
  public WorkerInfo {}

  public WorkerInfo(
      String id, String harness, int slots, int heapMebibytes, int stallSeconds, int process) {
    this(id, harness, slots, heapMebibytes, stallSeconds, process, null);
  }

  public WorkerInfo(String id, String harness, int slots, int heapMebibytes, int stallSeconds) {
    this(id, harness, slots, heapMebibytes, stallSeconds, 0);
  }

  public WorkerInfo(String id, String harness, int slots) {
    this(id, harness, slots, 0, 0);
  }
}
