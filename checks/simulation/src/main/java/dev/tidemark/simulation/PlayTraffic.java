package dev.tidemark.simulation;

import dev.tidemark.simulation.traffic.Playback;
import dev.tidemark.simulation.traffic.RealSite;
import dev.tidemark.simulation.traffic.Score;
import dev.tidemark.simulation.traffic.Traffic;
import java.nio.file.Path;

/** The program behind {@code checks/simulation/traffic}. */
public final class PlayTraffic {
  private PlayTraffic() {}

  public static void main(String[] args) {
    if (!String.join(" ", args).matches("\\d+ \\d+ \\d+ [\\d.]+ (steady|churn)( .+)?")) {
      System.err.println("Usage: traffic SEED MINUTES WORKERS TRIALS_PER_CORE steady|churn [DIR]");
      System.exit(3);
    }
    Traffic traffic =
        new Traffic(
            Long.parseLong(args[0]),
            Integer.parseInt(args[1]),
            Integer.parseInt(args[2]),
            Double.parseDouble(args[3]),
            args[4].equals("churn"));
    Score score =
        args.length > 5
            ? Playback.start(traffic, new RealSite(Path.of(args[5]))).join()
            : SimulatedSite.play(traffic);
    score.runs().forEach(System.out::println);
    System.out.println(score);
    System.exit(score.onlySoundRunsPassed() ? 0 : 1);
  }
}
