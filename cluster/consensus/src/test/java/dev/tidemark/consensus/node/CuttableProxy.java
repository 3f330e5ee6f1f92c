package dev.tidemark.consensus.node;

import dev.tidemark.consensus.net.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A TCP proxy from one node to another. While it is cut it swallows bytes, and a connection that
 * has lost any stays open and silent for good, as after a peer's loss of power. Or it keeps the
 * bytes and delivers them late, as TCP does after a short cut.
 */
final class CuttableProxy implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  private final BooleanSupplier keepsBytes;

  /** Swallows what is large, and lets heartbeats, probes and votes through. */
  volatile boolean narrow;

  CuttableProxy(
      int targetPort, BooleanSupplier cutOut, BooleanSupplier cutBack, BooleanSupplier keepsBytes)
      throws IOException {
    this.keepsBytes = keepsBytes;
    Threads.start("wire", () -> accept(targetPort, cutOut, cutBack));
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  private void accept(int targetPort, BooleanSupplier cutOut, BooleanSupplier cutBack) {
    while (!server.isClosed()) {
      try {
        Socket caller = server.accept();
        try {
          Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
          Threads.start("wire-out", () -> pump(caller, target, cutOut));
          Threads.start("wire-back", () -> pump(target, caller, cutBack));
        } catch (IOException targetIsDown) {
          caller.close();
        }
      } catch (IOException closed) {
        return;
      }
    }
  }

  private void pump(Socket from, Socket to, BooleanSupplier cut) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[16 << 10];
      boolean broken = false;
      InputStream in = from.getInputStream();
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        while (keepsBytes.getAsBoolean() && cut.getAsBoolean() && !server.isClosed()) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        broken |= cut.getAsBoolean() && !keepsBytes.getAsBoolean();
        broken |= narrow && count > 2_000;
        if (!broken) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException ignored) {
      // Either end hung up.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
