package dev.tidemark.coordinator.setup;

import dev.tidemark.consensus.gate.Position;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code landmark} in the coordinators' files, which tells them that a cluster has data.
 */
public final class LandmarkFiles {
  /** Any restored backup reaches this, and no blank disk. */
  public static final String ANY_BACKUP = "0:1";

  private LandmarkFiles() {}

  /** Raises it in those of the members' files that the folder has. */
  public static void raise(Path folder, Collection<Member> members, String landmark) {
    for (Member member : members) {
      Path file = ClusterSetup.coordinatorFile(folder, member.id());
      if (Files.exists(file)) {
        CoordinatorConfig config = CoordinatorConfig.read(file);
        if (!config.landmarkOrNone().reaches(Position.parse(landmark))) {
          config.withLandmark(landmark).write(file);
        }
      }
    }
  }

  /** For a newcomer's file; null if no member's file in the folder has one. */
  static @Nullable String highest(Path folder, Collection<Member> members) {
    return members.stream()
        .map(member -> ClusterSetup.coordinatorFile(folder, member.id()))
        .filter(Files::exists)
        .map(file -> CoordinatorConfig.read(file).landmarkOrNone())
        .filter(landmark -> !landmark.equals(Position.NONE))
        .max(Comparator.naturalOrder())
        .map(Position::text)
        .orElse(null);
  }

  /** What a running node's file holds now, or held at the start if it cannot be read. */
  public static Supplier<Position> watch(Path file, CoordinatorConfig atStart) {
    // Every probe asks, and parsing the file each time took 5% of a cold start's CPU.
    record Parsed(String text, Position landmark) {}
    AtomicReference<Parsed> last = new AtomicReference<>(new Parsed("", atStart.landmarkOrNone()));
    return () -> {
      try {
        String text = Files.readString(file);
        Parsed known = Objects.requireNonNull(last.get());
        if (!known.text.equals(text)) {
          CoordinatorConfig now = CoordinatorConfig.read(file);
          boolean isOwn = now.cluster().equals(atStart.cluster());
          known = new Parsed(text, (isOwn ? now : atStart).landmarkOrNone());
          last.set(known);
        }
        return known.landmark;
      } catch (BadInputException | IOException e) {
        return atStart.landmarkOrNone();
      }
    };
  }
}
