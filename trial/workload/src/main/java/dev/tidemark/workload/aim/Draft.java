package dev.tidemark.workload.aim;

/** An event, as far as aiming reads or changes it. */
public final class Draft {
  public final long id;
  public final int version;
  public final long[] values;
  public long key;
  public long time;

  public Draft(long id, int version, long key, long time, long[] values) {
    this.id = id;
    this.version = version;
    this.key = key;
    this.time = time;
    this.values = values;
  }
}
