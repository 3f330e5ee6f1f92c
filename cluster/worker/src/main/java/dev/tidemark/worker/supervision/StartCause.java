package dev.tidemark.worker.supervision;

import java.util.Locale;

/** Why a slot needs a new runner. A worker's log names it at each start. */
enum StartCause {
  /** The slot has had none. */
  FIRST,
  /** The last one served another commit. */
  OTHER_COMMIT,
  /** The trial must run in a JVM that has run no other. */
  CLEAN_TRIAL,
  /** What the last one said must be said again by another process. */
  SECOND_OPINION,
  /** The worker is idle, and prepares for the next commit. */
  WARM_UP,
  /** The last one had too little memory, or more than the machine could spare. */
  MEMORY,
  /** A trial crashed the last one, or had to be stopped. */
  WRECKED,
  /** The last one was ended over a trial that nobody needed any more. */
  CANCELLED,
  /** The last one was killed from outside, or its disk or its files failed. */
  MACHINE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
