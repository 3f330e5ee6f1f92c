package dev.tidemark.report.text;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.StateSize;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a run says of the size of its job's state. Each text is null if there is nothing to say. */
public final class StateText {
  /** Sizes are rounded and differ from seed to seed, so a smaller rise may be chance. */
  private static final int RISE = 2;

  private StateText() {}

  public static @Nullable String sizes(RunStatus run) {
    return lines(of(run).stream().map(size -> name(size) + ": " + figures(size)));
  }

  public static @Nullable String growing(RunStatus run) {
    return lines(
        of(run).stream()
            .filter(StateSize::grows)
            .map(size -> name(size) + " is never cleared, and keeps growing: " + figures(size)));
  }

  /**
   * @param deployed a run of the deployed commit, with trials of the same size
   */
  static @Nullable String grownSince(RunStatus deployed, RunStatus run) {
    List<StateSize> before = of(deployed);
    return lines(
        of(run).stream()
            .flatMap(
                now ->
                    before.stream()
                        .filter(then -> name(then).equals(name(now)))
                        .filter(then -> now.largestBytes() > RISE * then.largestBytes())
                        .map(
                            then ->
                                "%s has %s, and had %s at the deployed commit %s"
                                    .formatted(
                                        name(now),
                                        Figures.bytes(now.largestBytes()),
                                        Figures.bytes(then.largestBytes()),
                                        deployed.commit()))));
  }

  private static List<StateSize> of(RunStatus run) {
    return StateSize.ofRun(run.coverage());
  }

  private static String name(StateSize size) {
    return "\"%s\" of %s".formatted(size.state(), size.operator());
  }

  private static String figures(StateSize size) {
    return "%s half-way, %s at the end"
        .formatted(Figures.bytes(size.halfWayBytes()), Figures.bytes(size.endBytes()));
  }

  private static @Nullable String lines(Stream<String> lines) {
    return lines.reduce((above, below) -> above + "\n" + below).orElse(null);
  }
}
