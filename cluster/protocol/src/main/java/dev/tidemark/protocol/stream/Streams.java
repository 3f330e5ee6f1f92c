package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Attempts;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls on whichever of the {@link Lines} leads. A call that is under way is sent again when
 * another line is chosen. Threads, time and the network come in from outside, so the same code runs
 * in the cluster's simulation.
 */
public final class Streams {
  private static final long TICK_MILLIS = 200;
  private static final long OVERDUE_QUIET_MILLIS = 600;
  private static final int FIRST_PAUSE_MILLIS = 250;

  /** A call that has no answer yet. */
  private static final class Pending {
    final Call call;
    final CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>();

    /** Where its attempt is under way. */
    @Nullable Wire wire;

    long sentAtMillis;
    long pausedUntilMillis = Long.MIN_VALUE;
    long servedAtMillis;
    boolean troubled;
    int overloads;

    Pending(Call call, long nowMillis) {
      this.call = call;
      servedAtMillis = nowMillis;
    }
  }

  private final Lines lines;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final long patienceMillis;

  /** By the id of the latest attempt, so that an answer to an earlier one is passed over. */
  private final Map<Long, Pending> pending = new LinkedHashMap<>();

  private @Nullable Line chosen;
  private @Nullable Wire chosenWire;
  private long chosenSinceMillis;
  private long lastId;

  private volatile @Nullable String leader;

  /**
   * @param follows whether to go on to other coordinators that these name
   */
  public Streams(
      List<String> urls,
      boolean follows,
      Wire.Dialer dialer,
      EventLoop loop,
      RandomGenerator random,
      long patienceMillis) {
    this.loop = loop;
    this.random = random;
    this.patienceMillis = patienceMillis;
    Lines.Listener listener =
        new Lines.Listener() {
          @Override
          public void changed() {
            advance();
          }

          @Override
          public void answered(long id, Answer answer) {
            take(id, answer);
          }
        };
    lines = new Lines(urls, follows, dialer, loop, random, listener);
    loop.execute(this::tick);
  }

  /**
   * Completes on the loop: with a success, with nothing if the call must go without a stream, or
   * with an {@link ApiException}.
   */
  public CompletableFuture<Optional<Answer>> call(Call call) {
    if (call.body().length > Frame.CALL_BYTES || call.path().contains("?")) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Pending added = new Pending(call, loop.nowMillis());
    loop.execute(
        () -> {
          pending.put(++lastId, added);
          advance(lastId, added);
        });
    return added.answer;
  }

  /** The URL of the coordinator that was last heard to lead. */
  public @Nullable String leader() {
    return leader;
  }

  private void tick() {
    loop.after(TICK_MILLIS, this::tick);
    lines.tend(chosen != null && chosen.answers(loop.nowMillis()));
    advance();
  }

  private void advance() {
    chosen = lines.choose();
    Wire wire = chosen == null ? null : chosen.wire;
    long sinceMillis = chosen == null ? 0 : chosen.changedAtMillis;
    if (!Objects.equals(wire, chosenWire) || sinceMillis != chosenSinceMillis) {
      chosenWire = wire;
      chosenSinceMillis = sinceMillis;
      leader = chosen != null && chosen.leads() ? chosen.url : null;
      for (Pending each : pending.values()) {
        each.wire = null;
        each.pausedUntilMillis = Long.MIN_VALUE;
      }
    }
    new LinkedHashMap<>(pending).forEach(this::advance);
  }

  private void advance(long id, Pending each) {
    long nowMillis = loop.nowMillis();
    if (each.wire != null && chosen != null) {
      watch(each, chosen, nowMillis);
    }
    if (nowMillis - each.servedAtMillis > patienceMillis) {
      pending.remove(id);
      each.answer.completeExceptionally(Attempts.noneCanServe(lines.troubles()));
    } else if (chosen == null || chosenWire == null) {
      if (lines.areDeclined()) {
        pending.remove(id);
        each.answer.complete(Optional.empty());
      }
    } else if (each.wire == null && nowMillis >= each.pausedUntilMillis) {
      pending.remove(id);
      pending.put(++lastId, each);
      each.wire = chosenWire;
      each.sentAtMillis = nowMillis;
      chosenWire.send(lastId, each.call, !chosen.leads());
    }
  }

  /** A call that has failed once is no longer credited with service, or it might never end. */
  private static void watch(Pending each, Line line, long nowMillis) {
    if (!each.troubled && line.answers(nowMillis)) {
      each.servedAtMillis = nowMillis;
    }
    if (nowMillis - each.sentAtMillis > each.call.timeoutMillis()) {
      each.wire = null;
      each.troubled = true;
    } else if (nowMillis - each.sentAtMillis > each.call.promptMillis()) {
      line.pingIfQuietFor(OVERDUE_QUIET_MILLIS, nowMillis);
    }
  }

  private void take(long id, Answer answer) {
    Pending each = pending.remove(id);
    if (each == null) {
      return;
    }
    if (answer.ok()) {
      each.answer.complete(Optional.of(answer));
      return;
    }
    ApiError error = answer.error();
    switch (error.code()) {
      case TOO_LARGE -> each.answer.complete(Optional.empty());
      case NOT_LEADER, UNAVAILABLE, OVERLOADED -> pause(each, error);
      default -> each.answer.completeExceptionally(new ApiException(error.code(), error.message()));
    }
  }

  private void pause(Pending each, ApiError error) {
    boolean overloaded = error.code() == ApiError.Code.OVERLOADED;
    int millis = FIRST_PAUSE_MILLIS << (overloaded ? Math.min(each.overloads++, 4) : 0);
    each.pausedUntilMillis = loop.nowMillis() + random.nextInt(millis / 2, millis + 1);
    each.wire = null;
    each.troubled = true;
    pending.put(++lastId, each);
    if (chosen != null) {
      chosen.trouble = error.message();
      // Refusals keep a line from going quiet, so a stale notice would never be renewed.
      if (!overloaded) {
        chosen.pingIfQuietFor(0, loop.nowMillis());
      }
      if (!chosen.leads() && !overloaded) {
        lines.tryAnotherRelay();
        advance();
      }
    }
  }
}
