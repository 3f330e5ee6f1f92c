package dev.tidemark.determinism.rewrite;

/** Where a class that is rewritten comes from. */
enum Origin {
  JARS,
  /** The pipeline defined it as it ran. It dies with the trial, and needs no reset. */
  GENERATED,
  ENGINE
}
