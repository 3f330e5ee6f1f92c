package dev.tidemark.protocol.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Lets one client's concurrent uploads send a chunk that their jars share only once. */
final class SentChunks {
  private static final class Chunk {
    long sentAt;
  }

  private final AtomicLong sends = new AtomicLong();
  private final Map<String, Chunk> chunks = new ConcurrentHashMap<>();

  /** A moment, to be taken before the leader is asked what it lacks. */
  long now() {
    return sends.get();
  }

  /** A chunk that was sent before the leader said that it lacks it is lost, and is sent again. */
  boolean sendUnlessSentSince(long askedAt, String sha256, Runnable send) {
    Chunk chunk = chunks.computeIfAbsent(sha256, any -> new Chunk());
    synchronized (chunk) {
      if (chunk.sentAt > askedAt) {
        return false;
      }
      send.run();
      chunk.sentAt = sends.incrementAndGet();
      return true;
    }
  }
}
