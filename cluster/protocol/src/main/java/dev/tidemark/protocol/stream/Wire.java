package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;

/** One connection to one coordinator. Nothing here blocks. */
public interface Wire {
  /** Makes connections. */
  interface Dialer {
    /** The wire is open once the listener has had its first notice. */
    Wire dial(String url, Listener listener);
  }

  /** May be called on any thread. */
  interface Listener {
    void noticed(Notice notice);

    void answered(long id, Answer answer);

    void ended(End end, String why);
  }

  /** Why a wire ended, or never opened. */
  enum End {
    LOST,
    /** The coordinator takes no more connections just now. */
    BUSY,
    /**
     * Something answered, but not with a stream. A plain call gets through it, or tells why not.
     */
    DECLINED
  }

  void send(long id, Call call, boolean relay);

  void ping();

  void close();
}
