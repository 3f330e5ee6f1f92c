package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.stream.EventLoop;
import java.util.concurrent.CompletableFuture;

/** The coordinators that take the traffic, simulated or real. */
public interface Site {
  /** Workers and clients share it. */
  EventLoop loop();

  /** For a process that has this loop, until it ends. */
  LeaderCalls connectWorker(EventLoop process, CompletableFuture<?> ended);

  CompletableFuture<RunStatus> submit(Job job);

  CompletableFuture<RunStatus> status(String run);
}
