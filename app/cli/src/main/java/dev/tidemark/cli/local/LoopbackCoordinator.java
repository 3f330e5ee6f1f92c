package dev.tidemark.cli.local;

import dev.tidemark.coordinator.Coordinator;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lone coordinator of a new cluster on this machine, and where it listens. */
record LoopbackCoordinator(Coordinator coordinator, String url) {
  private static final int ATTEMPTS = 10;

  /** A port that was free when it was drawn may have been taken since. Others are then drawn. */
  static LoopbackCoordinator start(CoordinatorConfig first, Path data) throws IOException {
    CoordinatorConfig config = first;
    for (int attempt = 1; ; attempt++) {
      try {
        return new LoopbackCoordinator(Coordinator.startNew(config, data), config.bound().url());
      } catch (IOException | RuntimeException failure) {
        if (attempt == ATTEMPTS || !isOfAPort(failure)) {
          throw failure;
        }
        config = first.withNetwork(ClusterSetup.loopbackMembers(1).get(0), List.of());
      }
    }
  }

  private static boolean isOfAPort(@Nullable Throwable failure) {
    return failure != null && (failure instanceof BindException || isOfAPort(failure.getCause()));
  }
}
