package dev.tidemark.coordinator;

import dev.tidemark.protocol.http.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/** Stands between two loopback ports, and can be made to drop all traffic without a word. */
final class Firewall implements AutoCloseable {
  volatile boolean dropping;

  private final AtomicLong bytesLeft = new AtomicLong(Long.MAX_VALUE);
  private final AtomicLong bytesOfOne = new AtomicLong(Long.MAX_VALUE);
  private final ServerSocket front;
  private final int backPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("firewall"));

  Firewall(int frontPort, int backPort) throws IOException {
    front = new ServerSocket(frontPort, 50, InetAddress.getLoopbackAddress());
    this.backPort = backPort;
    threads.execute(this::accept);
  }

  /** Begins to drop once that many more bytes have passed. */
  void dropAfterBytes(long bytes) {
    bytesLeft.set(bytes);
  }

  /** Forgets the next connection that has carried so many bytes one way, and no other. */
  void dropOneConnectionAfterBytes(long bytes) {
    bytesOfOne.set(bytes);
  }

  int connectionsSoFar() {
    return sockets.size();
  }

  private void accept() {
    while (!front.isClosed()) {
      try {
        Socket caller = front.accept();
        sockets.add(caller);
        threads.execute(() -> connect(caller));
      } catch (IOException | RejectedExecutionException closed) {
        // The loop ends.
      }
    }
  }

  private void connect(Socket caller) {
    try (caller;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), backPort)) {
      threads.execute(() -> copy(server, caller));
      copy(caller, server);
    } catch (IOException notListening) {
      // The caller sees its connection closed.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[16 << 10];
    long carried = 0;
    boolean forgotten = false;
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        if (bytesLeft.addAndGet(-count) < 0) {
          dropping = true;
        }
        carried += count;
        long limit = bytesOfOne.get();
        forgotten |= carried > limit && bytesOfOne.compareAndSet(limit, Long.MAX_VALUE);
        if (!dropping && !forgotten) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException closed) {
      // So is the other side now.
    }
  }

  @Override
  public void close() throws IOException {
    front.close();
    threads.shutdownNow();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
