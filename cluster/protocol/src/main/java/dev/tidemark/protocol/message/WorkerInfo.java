package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;

/**
 * Who a worker is. Every message of a worker carries it, so a new leader needs no registration.
 *
 * @param id unique among the live workers
 * @param slots how many trials it runs at once
 * @param heapMebibytes the most heap that it gives a trial; 0 if it states no limits
 * @param stallSeconds the CPU time that it lets a trial spend without a step
 * @param process a random number that it draws at each start
 * @param machine outlasts its restarts, and is equal for workers that share a machine. If a worker
 *     names none, its id stands for it
 */
public record WorkerInfo(
    String id,
    String harness,
    int slots,
    int heapMebibytes,
    int stallSeconds,
    int process,
    String machine) {

  @JsonCreator
  public WorkerInfo {
    machine = machine == null ? id : machine;
  }

  public WorkerInfo(
      String id, String harness, int slots, int heapMebibytes, int stallSeconds, int process) {
    this(id, harness, slots, heapMebibytes, stallSeconds, process, id);
  }

  public WorkerInfo(String id, String harness, int slots, int heapMebibytes, int stallSeconds) {
    this(id, harness, slots, heapMebibytes, stallSeconds, 0);
  }

  public WorkerInfo(String id, String harness, int slots) {
    this(id, harness, slots, 0, 0);
  }
}
