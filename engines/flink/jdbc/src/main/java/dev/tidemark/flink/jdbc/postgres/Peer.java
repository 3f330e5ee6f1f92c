package dev.tidemark.flink.jdbc.postgres;

import java.io.IOException;
import java.util.List;

/** The other end of a driver's socket. */
interface Peer {
  /** What the server said when the connection opened. */
  List<Message> greeting();

  /** Returns no reply, or throws, if the connection is broken. */
  List<Message> answer(List<Message> written) throws IOException;

  boolean isClosed();

  /** As the driver closes it. */
  void close();
}
