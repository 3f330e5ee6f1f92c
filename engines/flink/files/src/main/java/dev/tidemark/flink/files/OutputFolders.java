package dev.tidemark.flink.files;

import dev.tidemark.flink.bind.Site;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.core.fs.Path;

/**
 * The folders that a job's sinks name. A trial gives each output a folder of its own, so it cannot
 * show that a reader of one would see the rows of another, or miss some of its own.
 */
final class OutputFolders {
  /**
   * @param release the loader of the job's code
   */
  private record Use(ClassLoader release, Path folder, String output) {}

  private final List<Use> uses = new ArrayList<>();

  void add(Path folder, String output, Site site) {
    Use use = new Use(Thread.currentThread().getContextClassLoader(), folder, output);
    for (Use other : uses) {
      if (other.release == use.release
          && !other.output.equals(output)
          && (shows(other.folder, folder) || shows(folder, other.folder))) {
        site.refuse(
            "it writes %s to %s, and another sink writes %s to %s, so a reader of one sees the rows of both. Give each a folder of its own, outside the other's."
                .formatted(output, folder, other.output, other.folder));
      }
    }
    uses.add(use);
  }

  void report(Hazards hazards) {
    for (Use one : uses) {
      for (Use other : uses.subList(0, uses.indexOf(one))) {
        if (one.output.equals(other.output)
            && !shows(tableOf(one), other.folder)
            && !shows(tableOf(other), one.folder)) {
          hazards.notModelled(
              Assumption.SETTINGS,
              one.output + ".path",
              "The rows of %s go to both %s and %s, so a reader of one folder misses some."
                  .formatted(one.output, other.folder, one.folder));
        }
      }
    }
  }

  /** What a reader opens: the folder above a partition's, or one that has the output's name. */
  private static Path tableOf(Use use) {
    Path table = use.folder;
    while (table.getName().contains("=") && table.getParent() != null) {
      table = table.getParent();
    }
    return table.getParent() != null && table.getParent().getName().equals(use.output)
        ? table.getParent()
        : table;
  }

  private static boolean shows(Path outer, Path inner) {
    for (Path step = inner; step != null; step = step.getParent()) {
      if (step.equals(outer)) {
        return true;
      }
      if (Storage.isHidden("/" + step.getName())) {
        return false;
      }
    }
    return false;
  }
}
