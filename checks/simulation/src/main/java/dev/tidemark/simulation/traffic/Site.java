package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.stream.EventLoop;
import java.util.concurrent.CompletableFuture;

/** The coordinators that take the traffic, simulated or real. */
public interface Site {
  /** Workers and clients share it. */
  EventLoop loop();

  LeaderCalls connectWorker();

  CompletableFuture<RunStatus> submit(Job job);

  CompletableFuture<RunStatus> status(String run);
}
