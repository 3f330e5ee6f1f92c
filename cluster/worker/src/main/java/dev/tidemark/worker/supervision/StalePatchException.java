package dev.tidemark.worker.supervision;

import java.io.IOException;

/** The JDK's patch changed under a runner, which loads its classes only as it needs them. */
final class StalePatchException extends IOException {
  private static final long serialVersionUID = 1;

  StalePatchException() {
    super("the cached patch of the JDK was damaged or replaced while a runner used it");
  }
}
