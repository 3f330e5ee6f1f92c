package dev.tidemark.flink.plan;

import java.util.stream.Stream;
import org.apache.flink.runtime.util.EnvironmentInformation;

/** What to tell a user whose job needs a class or a method that its host lacks. */
public final class Linking {
  /** The overlays link against a job's connectors, and not against Flink alone. */
  private static final String HOST = "dev\\.tidemark\\.flink\\.(?!overlay|lake).*";

  private Linking() {}

  public static String advice(LinkageError error) {
    String missing = error.toString().lines().findFirst().orElseThrow();
    if (String.valueOf(error.getMessage()).matches("(?s)('\\S+ )?java[./].*")) {
      return "The job uses a part of the JDK that Java %d lacks (%s). Run Tidemark and its workers on a JDK as new as the job's."
          .formatted(Runtime.version().feature(), missing);
    }
    if (isOfTheHost(error)) {
      return "Tidemark does not link against Flink %s (%s). Remove pipeline.flink-jars, so that the nearest host runs the job."
          .formatted(EnvironmentInformation.getVersion(), missing);
    }
    return "The job does not link against Flink %s (%s). Add its connectors and libraries to pipeline.jars, set pipeline.flink-version, or build it for that version."
        .formatted(EnvironmentInformation.getVersion(), missing);
  }

  /** The host links against each Flink that comes with it, so it can only miss in a team's own. */
  private static boolean isOfTheHost(LinkageError error) {
    if (error instanceof AbstractMethodError) {
      return String.valueOf(error.getMessage()).matches("(?s)Receiver class " + HOST);
    }
    return error instanceof IncompatibleClassChangeError
        && Stream.of(error.getStackTrace())
            .limit(1)
            .anyMatch(caller -> caller.getClassName().matches(HOST));
  }
}
