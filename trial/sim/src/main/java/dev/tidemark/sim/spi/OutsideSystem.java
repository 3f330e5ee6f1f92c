package dev.tidemark.sim.spi;

/** What a job's tasks depend on, and what an outage can take away from them. */
public enum OutsideSystem {
  /** The broker, database, file system or catalog behind {@link TaskHost#remoteCall}. */
  STORE,
  /** A registry, as a reader of records asks it for the schema that has an id. */
  SCHEMAS,
  /** The same, as it is asked about subjects. */
  SUBJECTS,
  /** Where a sink of the job's own writes its files. */
  DISK,
  /** What asynchronous lookups ask. */
  LOOKUPS,
  /** A database, as far as the job only reads it. */
  READ_TABLES
}
