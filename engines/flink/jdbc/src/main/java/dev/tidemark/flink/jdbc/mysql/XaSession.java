package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.tables.Transaction;
import dev.tidemark.sim.spi.StoreCall;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.jspecify.annotations.Nullable;

/**
 * Two-phase commits on one connection, which has one branch at a time. Once that is prepared any
 * connection may end it, and once it has ended its id is unknown.
 */
final class XaSession implements XAResource {
  /** An id by its content. */
  record Id(@Override int getFormatId, String global, String branch) implements Xid {
    static Id of(Xid xid) {
      HexFormat hex = HexFormat.of();
      return new Id(
          xid.getFormatId(),
          hex.formatHex(xid.getGlobalTransactionId()),
          hex.formatHex(xid.getBranchQualifier()));
    }

    @Override
    public byte[] getGlobalTransactionId() {
      return HexFormat.of().parseHex(global);
    }

    @Override
    public byte[] getBranchQualifier() {
      return HexFormat.of().parseHex(branch);
    }
  }

  private final Session session;
  private final Mysql database;
  private @Nullable Id current;

  XaSession(Session session) {
    this.session = session;
    database = session.database;
  }

  XAConnection connection() {
    Connection connection = session.connection();
    return Proxies.of(
        XAConnection.class,
        (method, arguments) ->
            switch (method) {
              case "getXAResource" -> this;
              case "getConnection" -> connection;
              case "close" -> {
                session.close();
                yield null;
              }
              default -> throw Proxies.notSimulated(XAConnection.class, method);
            });
  }

  @Override
  public void start(Xid xid, int flags) throws XAException {
    Errors.require(flags == TMNOFLAGS, "an XA branch that is joined or resumed");
    send(session::requireOpen);
    require(current == null, XAException.XAER_RMFAIL);
    require(session.transaction == null, XAException.XAER_OUTSIDE);
    require(!database.prepared.containsKey(Id.of(xid)), XAException.XAER_DUPID);
    session.transaction = database.begin(session.host);
    session.inBranch = true;
    session.isGlobal = true;
    current = Id.of(xid);
  }

  @Override
  public void end(Xid xid, int flags) throws XAException {
    Errors.require(flags != TMSUSPEND, "an XA branch that is suspended");
    requireBranch(xid, false);
    session.branchEnded = true;
  }

  private void requireBranch(Xid xid, boolean ended) throws XAException {
    send(session::requireOpen);
    require(current != null && session.branchEnded == ended, XAException.XAER_RMFAIL);
    require(Id.of(xid).equals(current), XAException.XAER_NOTA);
  }

  private void leaveBranch() {
    session.inBranch = false;
    session.branchEnded = false;
    current = null;
  }

  @Override
  public int prepare(Xid xid) throws XAException {
    requireBranch(xid, true);
    leaveBranch();
    Transaction transaction = Objects.requireNonNull(session.transaction);
    Session.Request prepare =
        () -> {
          database.requireUnended(transaction);
          Errors.require(
              !database.prepared.containsKey(Id.of(xid)), "two open XA branches with one id");
          database.prepared.put(Id.of(xid), transaction);
          database.store.prepare(session.host, transaction);
        };
    send(() -> session.leave(StoreCall.PREPARE, transaction, prepare));
    return XA_OK;
  }

  @Override
  public void commit(Xid xid, boolean onePhase) throws XAException {
    Errors.require(
        !onePhase || Id.of(xid).equals(current), "a commit in one phase of another's branch");
    session.isGlobal = false;
    if (onePhase) {
      requireBranch(xid, true);
      leaveBranch();
      send(session::commit);
    } else {
      endPrepared(StoreCall.COMMIT, Id.of(xid));
    }
  }

  @Override
  public void rollback(Xid xid) throws XAException {
    session.isGlobal = false;
    if (Id.of(xid).equals(current)) {
      requireBranch(xid, true);
      leaveBranch();
      session.rollBack();
    } else {
      endPrepared(StoreCall.ABORT, Id.of(xid));
    }
  }

  private void endPrepared(StoreCall how, Id id) throws XAException {
    require(session.transaction == null, XAException.XAER_RMFAIL);
    Transaction known = database.prepared.get(id);
    boolean[] found = new boolean[1];
    Session.Request end =
        () -> {
          Transaction transaction = database.prepared.get(id);
          if (transaction != null) {
            found[0] = true;
            database.end(session.host, transaction, how == StoreCall.COMMIT);
          }
        };
    send(() -> session.call(how, known == null ? id.global : known.name, end));
    require(found[0], XAException.XAER_NOTA);
  }

  @Override
  public Xid[] recover(int flags) throws XAException {
    List<Xid> ids = new ArrayList<>();
    if ((flags & TMSTARTRSCAN) != 0) {
      Session.Request scan = () -> ids.addAll(database.prepared.keySet());
      send(() -> session.call(StoreCall.QUERY, "the prepared transactions", scan));
    }
    return ids.toArray(Xid[]::new);
  }

  private static void require(boolean condition, int otherwise) throws XAException {
    if (!condition) {
      throw new XAException(otherwise);
    }
  }

  private static void send(Session.Request request) throws XAException {
    try {
      request.run();
    } catch (SQLException e) {
      throw (XAException) new XAException(XAException.XAER_RMFAIL).initCause(e);
    }
  }

  @Override
  public void forget(Xid xid) {}

  @Override
  public int getTransactionTimeout() {
    return 0;
  }

  @Override
  public boolean setTransactionTimeout(int seconds) {
    return false;
  }

  @Override
  public boolean isSameRM(XAResource other) {
    return this == other;
  }
}
