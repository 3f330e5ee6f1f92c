package dev.tidemark.corpus;

import java.util.List;

/**
 * One spec with its overrides, and the seeds to run.
 *
 * @param name as {@code contract/group/job}
 * @param spec the path of a spec, or if it has several lines, the spec itself
 */
record Job(String name, String spec, List<String> sets, List<Long> seeds) {
  Job withSeeds(List<Long> others) {
    return new Job(name, spec, sets, others);
  }

  boolean mentions(String placeholder) {
    return spec.contains(placeholder) || sets.stream().anyMatch(set -> set.contains(placeholder));
  }
}
