package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.http.Answer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Line} open to every coordinator, and chooses the one that calls take.
 *
 * <p>That is the one that last said that it leads. So an election costs the fleet no handshake and
 * no question: workers wait, and the winner tells them. If the leader is silent or out of reach
 * while a follower still names it, that follower relays.
 */
final class Lines {
  private static final long KEEP_ALIVE_MILLIS = 5_000;

  /** Followers go on naming a leader that has died for about this long. */
  private static final long ELECTION_MILLIS = 1_500;

  /** Called on the loop. */
  interface Listener {
    void changed();

    void answered(long id, Answer answer);
  }

  private final Map<String, Line> byUrl = new LinkedHashMap<>();
  private final List<String> given;
  private final boolean follows;
  private final Wire.Dialer dialer;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final Listener listener;
  private int relayTurn;

  Lines(
      List<String> urls,
      boolean follows,
      Wire.Dialer dialer,
      EventLoop loop,
      RandomGenerator random,
      Listener listener) {
    given = urls;
    this.follows = follows;
    this.dialer = dialer;
    this.loop = loop;
    this.random = random;
    this.listener = listener;
    relayTurn = random.nextInt(1 << 20);
    urls.forEach(this::line);
  }

  private Line line(String url) {
    return byUrl.computeIfAbsent(url, unknown -> new Line(url, loop.nowMillis()));
  }

  /** Null while there is no way to a leader. */
  @Nullable Line choose() {
    long nowMillis = loop.nowMillis();
    Line leader = null;
    for (Line line : byUrl.values()) {
      if (line.leads() && (leader == null || outranks(line, leader, nowMillis))) {
        leader = line;
      }
    }
    if (leader != null && leader.answers(nowMillis)) {
      return leader;
    }
    List<Line> relays = byUrl.values().stream().filter(line -> mayRelay(line, nowMillis)).toList();
    return relays.isEmpty() ? leader : relays.get(relayTurn % relays.size());
  }

  private static boolean outranks(Line one, Line other, long nowMillis) {
    return one.answers(nowMillis) == other.answers(nowMillis)
        ? one.changedAtMillis > other.changedAtMillis
        : one.answers(nowMillis);
  }

  private boolean mayRelay(Line follower, long nowMillis) {
    Line named = follower.notice == null ? null : byUrl.get(follower.notice.leader());
    return named != null
        && follower.answers(nowMillis)
        && !named.answers(nowMillis)
        && (named.notice != null
            || follower.changedAtMillis > named.changedAtMillis
            || nowMillis - named.changedAtMillis >= ELECTION_MILLIS);
  }

  void tryAnotherRelay() {
    relayTurn++;
  }

  /** Dials, pings and hangs up as is due. */
  void tend(boolean served) {
    long nowMillis = loop.nowMillis();
    for (Line line : byUrl.values()) {
      if (line.isDead(served, nowMillis)) {
        line.ended(Wire.End.LOST, "no answer in time", random, nowMillis);
      }
      if (line.isDueToDial(served || line.declined, nowMillis)) {
        Connection connection = new Connection(line);
        connection.wire = dialer.dial(line.url, connection);
        line.dialled(connection.wire, nowMillis);
      }
      line.pingIfQuietFor(KEEP_ALIVE_MILLIS, nowMillis);
    }
  }

  private void learn(Notice notice) {
    if (notice.leader() != null) {
      line(notice.leader());
    }
    // A worker that was given one address may be behind a proxy, and must keep to it.
    if (byUrl.size() > 1) {
      notice.members().forEach(this::line);
    }
    if (notice.leads()) {
      byUrl
          .values()
          .removeIf(
              line ->
                  line.wire == null
                      && !given.contains(line.url)
                      && !notice.members().contains(line.url));
    }
  }

  /** Whether only plain calls get through. */
  boolean areDeclined() {
    return byUrl.values().stream().allMatch(line -> line.notice == null)
        && byUrl.values().stream().anyMatch(line -> line.declined);
  }

  Map<String, String> troubles() {
    Map<String, String> troubles = new TreeMap<>();
    byUrl.forEach((url, line) -> troubles.put(url, line.trouble));
    return troubles;
  }

  /** Brings one wire's events to the loop, for as long as it is its line's. */
  private final class Connection implements Wire.Listener {
    private final Line line;
    private @Nullable Wire wire;

    Connection(Line line) {
      this.line = line;
    }

    private void onLoop(Runnable event) {
      loop.execute(
          () -> {
            if (line.wire != null && line.wire.equals(wire)) {
              line.heard(loop.nowMillis());
              event.run();
            }
          });
    }

    @Override
    public void noticed(Notice notice) {
      onLoop(
          () -> {
            line.noticed(notice, loop.nowMillis());
            if (follows) {
              learn(notice);
            }
            listener.changed();
          });
    }

    @Override
    public void answered(long id, Answer answer) {
      onLoop(() -> listener.answered(id, answer));
    }

    @Override
    public void ended(Wire.End end, String why) {
      onLoop(
          () -> {
            line.ended(end, why, random, loop.nowMillis());
            listener.changed();
          });
    }
  }
}
