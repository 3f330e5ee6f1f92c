package dev.tidemark.simulation;

import dev.tidemark.simulation.traffic.Burst;
import dev.tidemark.simulation.traffic.BurstScore;
import dev.tidemark.simulation.traffic.FullSize;
import dev.tidemark.simulation.traffic.FullSizeScore;
import dev.tidemark.simulation.traffic.Playback;
import dev.tidemark.simulation.traffic.Played;
import dev.tidemark.simulation.traffic.RealSite;
import dev.tidemark.simulation.traffic.Scenario;
import dev.tidemark.simulation.traffic.Score;
import dev.tidemark.simulation.traffic.Traffic;
import java.nio.file.Path;

/** The program behind {@code checks/simulation/traffic}. */
public final class PlayTraffic {
  private static final String USAGE =
      """
      Usage: traffic day SEED WORKERS START_MILLIS MINUTES TRIALS_PER_CORE steady|churn [DIR]
             traffic burst SEED WORKERS START_MILLIS TRIAL_MILLIS DEAR_FACTOR steady|losses [DIR]
             traffic five SEED WORKERS START_MILLIS GAP_MILLIS SLOWEST steady|losses [DIR]
             traffic gate SEED WORKERS START_MILLIS 0 SLOWEST steady [DIR]""";
  private static final String FORM =
      "(day( \\d+){4} [\\d.]+ (steady|churn)|(burst|five|gate)( \\d+){4} [\\d.]+ (steady|losses))( .+)?";

  private PlayTraffic() {}

  public static void main(String[] args) {
    if (!String.join(" ", args).matches(FORM)) {
      System.err.println(USAGE);
      System.exit(3);
    }
    Scenario scenario = scenario(args);
    Played played =
        args.length > 7
            ? Playback.start(scenario, new RealSite(Path.of(args[7]), scenario)).join()
            : SimulatedSite.play(scenario);
    played.runs().forEach(System.out::println);
    System.out.println(
        scenario instanceof Burst burst
            ? new BurstScore(burst, played)
            : scenario instanceof Traffic day ? new Score(day, played) : new FullSizeScore(played));
    System.exit(played.onlySoundRunsPassed() ? 0 : 1);
  }

  private static Scenario scenario(String[] args) {
    long seed = Long.parseLong(args[1]);
    int workers = Integer.parseInt(args[2]);
    int startMillis = Integer.parseInt(args[3]);
    int length = Integer.parseInt(args[4]);
    double factor = Double.parseDouble(args[5]);
    boolean troubled = !args[6].equals("steady");
    return switch (args[0]) {
      case "burst" -> new Burst(seed, workers, length, startMillis, factor, troubled);
      case "five" -> FullSize.burst(seed, workers, startMillis, factor, length, troubled);
      case "gate" -> FullSize.gate(seed, workers, startMillis, factor);
      default -> new Traffic(seed, length, workers, factor, startMillis, troubled, true);
    };
  }
}
