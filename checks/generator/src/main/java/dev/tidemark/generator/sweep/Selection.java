package dev.tidemark.generator.sweep;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine.Option;

/** Which cases a command takes. */
public final class Selection {
  @Option(names = "--seed", description = "The first job's seed. Default: ${DEFAULT-VALUE}.")
  long firstSeed = 1;

  @Option(names = "--jobs", description = "How many jobs. Default: ${DEFAULT-VALUE}.")
  int jobs = 1;

  @Option(
      names = "--mutants",
      description = "How many mutants to draw for each job and contract. Default: all.")
  int mutants = Integer.MAX_VALUE;

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "Only cases such as 'stages.drop' or '.*\\.rounding', and their right jobs.")
  Pattern only = Pattern.compile(".*");

  @Option(names = "--shapes", description = "Writes each job in its other shapes, chained and not.")
  boolean shapes;

  List<List<Case>> cases() {
    return LongStream.range(firstSeed, firstSeed + jobs)
        .mapToObj(seed -> cases(seed, each -> only.matcher(each.kind()).matches()))
        .toList();
  }

  /** The wanted cases of one job, with at most so many mutants under each contract. */
  private List<Case> cases(long seed, Predicate<Case> wanted) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Case> all = shapes ? Case.inOtherShapes(seed) : Case.of(seed);
    List<Case> chosen = new ArrayList<>();
    for (Case right : all.stream().filter(each -> each.mutant() == null).toList()) {
      List<Case> wrong = new ArrayList<>(all);
      wrong.removeIf(
          each ->
              each.mutant() == null
                  || each.contract() != right.contract()
                  || !Objects.equals(each.shape(), right.shape())
                  || !wanted.test(each));
      Collections.shuffle(wrong, random);
      if (wanted.test(right) || !wrong.isEmpty()) {
        chosen.add(right);
        chosen.addAll(wrong.subList(0, Math.min(mutants, wrong.size())));
      }
    }
    return chosen;
  }
}
