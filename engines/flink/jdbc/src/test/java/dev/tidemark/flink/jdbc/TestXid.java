package dev.tidemark.flink.jdbc;

import javax.transaction.xa.Xid;

/** A branch's id. */
public record TestXid(@Override int getFormatId) implements Xid {
  @Override
  public byte[] getGlobalTransactionId() {
    return new byte[] {(byte) getFormatId, (byte) (getFormatId >> Byte.SIZE)};
  }

  @Override
  public byte[] getBranchQualifier() {
    return new byte[] {1};
  }
}
