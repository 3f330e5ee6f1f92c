package dev.tidemark.consensus.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.NavigableMap;
import java.util.Optional;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.MemoizedCheckedSupplier;

/**
 * What Ratis has no public handle for: its storage, its applier, its memberships, and the steps of
 * an election. This is the only reflection, and all of it is looked up at the start, so a release
 * of Ratis that lacks any fails at once.
 */
final class RatisInternals {
  private final RaftServer.Division division;
  private final Object role;
  private final Object state;
  private final Object applier;
  private final Field applierState;
  private final Object membershipLock;
  private final NavigableMap<?, ?> memberships;
  private final Method isRunning;
  private final Method changeToCandidate;
  private final Method changeToFollower;
  private final Method grantVote;
  private final Method persistMetadata;
  private final Method currentTimer;
  private final Method updateTimer;
  private final Object appendStart;
  private final Object appendComplete;

  RatisInternals(RaftServer.Division division) throws IOException {
    this.division = division;
    try {
      Class<?> server = division.getClass();
      role = method(server, "getRole").invoke(division);
      state = method(server, "getState").invoke(division);
      applier = method(state.getClass(), "getStateMachineUpdater").invoke(state);
      applierState = field(applier, "state");
      membershipLock = field(state, "configurationManager").get(state);
      memberships =
          (NavigableMap<?, ?>) field(membershipLock, "configurations").get(membershipLock);
      isRunning = method(server, "isRunning");
      changeToCandidate = method(server, "changeToCandidate", boolean.class);
      changeToFollower =
          method(
              server,
              "changeToFollowerAndPersistMetadata",
              long.class,
              boolean.class,
              Object.class);
      grantVote = method(state.getClass(), "grantVote", RaftPeerId.class);
      persistMetadata = method(state.getClass(), "persistMetadata");
      currentTimer = method(role.getClass(), "getFollowerState");
      Class<?> timer = Class.forName("org.apache.ratis.server.impl.FollowerState");
      Class<?> events = Class.forName(timer.getName() + "$UpdateType");
      updateTimer = method(timer, "updateLastRpcTime", events);
      Method event = method(events, "valueOf", String.class);
      appendStart = event.invoke(null, "APPEND_START");
      appendComplete = event.invoke(null, "APPEND_COMPLETE");
    } catch (ReflectiveOperationException e) {
      throw new IOException("This version of Ratis holds elections in another way: " + e, e);
    }
  }

  /** For a server that has not started. */
  static void replaceStorage(RaftServer.Division division, RatisStorage storage)
      throws IOException {
    try {
      Object state = method(division.getClass(), "getState").invoke(division);
      MemoizedCheckedSupplier<RatisStorage, IOException> ours =
          MemoizedCheckedSupplier.valueOf(() -> storage);
      field(state, "raftStorage").set(state, ours);
    } catch (ReflectiveOperationException e) {
      throw new IOException("This version of Ratis keeps its storage in another way: " + e, e);
    }
  }

  /** False for a node that started outside its membership, until a leader has reached it. */
  boolean isRunning() throws IOException {
    return (boolean) call(isRunning, division);
  }

  /**
   * Whether Ratis has yet to finish with a snapshot that was installed. It would take another that
   * arrived meanwhile for loaded, and skip the entries between the two.
   */
  boolean isLoadingSnapshot() {
    try {
      return applierState.get(applier).toString().equals("RELOAD");
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("It was made accessible", e);
    }
  }

  /** The last joint membership in the log that lies after one index and not after another. */
  Optional<RaftConfiguration> lastChange(long after, long upTo) {
    synchronized (membershipLock) {
      return memberships.descendingMap().values().stream()
          .map(RaftConfiguration.class::cast)
          .filter(each -> each.getLogEntryIndex() > after && each.getLogEntryIndex() <= upTo)
          .filter(each -> !each.getPreviousPeers().isEmpty())
          .findFirst();
    }
  }

  /** Begins an election, with a pre-vote, if this node is a follower. */
  void stand() throws IOException {
    synchronized (division) {
      if (division.getInfo().isFollower() && isRunning()) {
        call(changeToCandidate, division, false);
      }
    }
  }

  /** Enters a later term with a synced vote. False if this node has reached that term already. */
  boolean vote(long term, RaftPeerId candidate) throws IOException {
    synchronized (division) {
      if (term <= division.getInfo().getCurrentTerm()) {
        return false;
      }
      follow(term, "a vote");
      call(grantVote, state, candidate);
      call(persistMetadata, state);
      return division.getInfo().getCurrentTerm() == term;
    }
  }

  /** Makes this node a follower in this term or a later one. The term is synced. */
  void follow(long term, String reason) throws IOException {
    call(changeToFollower, division, term, false, reason);
  }

  /** Ratis's own election timer. It makes a new one whenever the node becomes a follower. */
  Optional<?> timer() throws IOException {
    return (Optional<?>) call(currentTimer, role);
  }

  /** A timer does not go off while it believes that an append is under way. */
  void hold(Object timer, boolean held) throws IOException {
    call(updateTimer, timer, held ? appendStart : appendComplete);
  }

  private static Object call(Method method, Object target, Object... arguments) throws IOException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw new IOException(method.getName() + " failed: " + e.getCause(), e.getCause());
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("It was made accessible", e);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static Method method(Class<?> owner, String name, Class<?>... parameters)
      throws NoSuchMethodException {
    Method method = owner.getDeclaredMethod(name, parameters);
    method.setAccessible(true);
    return method;
  }
}
