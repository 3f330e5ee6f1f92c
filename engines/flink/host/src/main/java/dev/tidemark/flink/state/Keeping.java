package dev.tidemark.flink.state;

/** How a trial keeps a job's keyed state. */
public enum Keeping {
  /** The job's own objects, as the heap backend does. */
  OBJECTS,
  /** The same, but a map is walked in RocksDB's order. For a comparison with a run on bytes. */
  OBJECTS_IN_BYTE_ORDER,
  /** As RocksDB does, for a job that may as well run on the heap. */
  BYTES,
  /** As RocksDB does, for a job that names it or ForSt. */
  BYTES_ALWAYS;

  public boolean copies() {
    return this == BYTES || this == BYTES_ALWAYS;
  }
}
