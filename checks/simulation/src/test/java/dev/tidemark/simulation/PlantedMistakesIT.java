package dev.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The simulation must catch a mistake against each promise. Each is made in a copy of the product's
 * own source, which is compiled and loaded in front of the real class, so the product holds no
 * switch for it.
 */
class PlantedMistakesIT {
  private static final int MOST_HISTORIES = 3_000;

  enum Mistake {
    ACKNOWLEDGING_A_REPORT_WHOSE_ENTRY_FAILED(
        Promise.SAVED_IS_DURABLE,
        "coordinator/service/GroupCommit",
        "each.receipt().completeExceptionally(failure)",
        "each.receipt().complete(new Receipt(java.util.Collections.nCopies(each.rulings().size(), Receipt.Fate.BESIDE)))"),
    TAKING_A_DISAGREEING_RERUN_FOR_A_DUPLICATE(
        Promise.ONE_VERDICT_PER_SEED,
        "coordinator/state/VerdictRule",
        "before.verdict().agreesWith(verdict);",
        "before.verdict().outcome() == verdict.outcome();"),
    RUNNING_A_SEED_ON_THE_LAST_COMMIT_THAT_WAS_FETCHED(
        Promise.REPLAY_IS_EXACT,
        "worker/HeldTrials",
        "subjectsByLastUse.put(commit, subject);",
        "subjectsByLastUse.put(commit, subject); subjectsByLastUse.replaceAll((id, old) -> subject);"),
    SHARING_NO_VERDICT_WITH_A_NEW_LABEL(
        Promise.ONE_VERDICT_PER_SEED, "coordinator/state/Sharing", "commit == null ||", "true ||"),
    SHARING_A_PASS_BUT_NOT_ITS_LATER_ALARM(
        Promise.NO_FALSE_PASS,
        "coordinator/state/GateRule",
        "String alarm =",
        "if (run.echoOf != null) return Optional.empty(); String alarm ="),
    REUSING_BY_WHAT_THE_FIRST_TRIAL_READ(
        Promise.REPLAY_IS_EXACT,
        "coordinator/state/Readings",
        "row == null || !known || !all.equals(row.reads)",
        "row == null"),
    ENDING_A_RUN_BEFORE_ITS_RECHECKS(
        Promise.NO_FALSE_PASS,
        "coordinator/state/Run",
        "remaining() == 0 && rechecksDone == rechecksDue",
        "remaining() == 0"),
    LETTING_A_WARM_RUNNER_END_THE_CLEAN_RECHECK(
        Promise.NO_FALSE_PASS,
        "coordinator/schedule/Judge",
        "result.sharedRunner() &&",
        "false &&"),
    FORGETTING_THE_FLEET_AT_AN_ELECTION(
        Promise.NO_FALSE_PASS,
        "coordinator/schedule/Scheduler",
        "queries.fleet()",
        "FleetSize.of(List.of())"),
    BELIEVING_ONE_MACHINE_THAT_REPEATS_ITSELF(
        Promise.NO_FALSE_PASS,
        "coordinator/confirmation/Confirmation",
        "machinesOf(word::agreesWith) >= 2",
        "those(word::agreesWith).size() >= 2"),
    BELIEVING_ONE_WORKERS_FINDING(
        Promise.NO_FALSE_PASS, "coordinator/schedule/Judge", "result.provisional()", "false"),
    BELIEVING_ONE_WORKERS_EXCEPTION(
        Promise.NO_FALSE_PASS,
        "coordinator/schedule/Judge",
        "result.provisional() || claim.thrown()",
        "!claim.thrown()"),
    LETTING_ONE_PASS_END_A_DISPUTE(
        Promise.NO_FALSE_PASS,
        "coordinator/confirmation/Confirmation",
        "return isOfConfirmedKind(word)",
        "return !word.fails() || isOfConfirmedKind(word)"),
    IGNORING_A_SECOND_MACHINE(
        Promise.SAVED_IS_DURABLE,
        "coordinator/confirmation/Confirmation",
        "alike.size() >= 2",
        "alike.size() >= 3"),
    ASKING_A_WITNESS_FOR_NO_NEW_JVM(
        Promise.SAVED_IS_DURABLE,
        "coordinator/confirmation/Confirmation",
        "return state == State.WAITS && !(mayLeak",
        "return witnesses == 1 && state == State.WAITS && !(mayLeak"),
    BELIEVING_A_MACHINE_BECAUSE_IT_IS_ALONE(
        Promise.NO_FALSE_PASS,
        "coordinator/schedule/OpenFindings",
        "new Confirmation(words, fleet.witnesses(),",
        "new Confirmation(words, fleet.usual().workers() == 1 ? 1 : fleet.witnesses(),"),
    LEAVING_BEFORE_THE_LAST_RECEIPT(Promise.NO_BUG, "worker/Departure", " && !held.hasNews()", ""),
    READING_WITHOUT_A_BARRIER_WHILE_BELIEVING_TO_LEAD(
        Promise.PROGRESS_NEVER_FALLS,
        "coordinator/service/Proposer",
        "log.readBarrier()",
        "(log.isLeader() ? CompletableFuture.<Void>completedFuture(null) : log.readBarrier())");

    final Promise promise;
    final String file;
    final String right;
    final String wrong;

    Mistake(Promise promise, String file, String right, String wrong) {
      this.promise = promise;
      this.file = file;
      this.right = right;
      this.wrong = wrong;
    }

    long firstSeed() {
      return name().startsWith("SHARING")
          ? Sharers.FIRST_SEED
          : name().startsWith("REUSING") ? Rebuilder.FIRST_SEED : 0;
    }

    Path source() {
      String module = file.substring(0, file.indexOf('/'));
      return Path.of("../../cluster", module, "src/main/java/dev/tidemark", file + ".java");
    }
  }

  /** Runs among the classes that hold the mistake. */
  public static final class Search implements BiFunction<String, Long, String> {
    @Override
    public String apply(String promise, Long firstSeed) {
      return LongStream.range(firstSeed, firstSeed + MOST_HISTORIES)
          .mapToObj(seed -> History.of(seed, null))
          .filter(
              history ->
                  history.breach() != null && history.breach().promise().name().equals(promise))
          .map(history -> "caught by seed " + history.seed() + ": " + history.breach().how())
          .findFirst()
          .orElse("missed");
    }
  }

  @ParameterizedTest
  @EnumSource
  @SuppressWarnings("unchecked")
  void isCaughtAsABreachOfItsPromise(Mistake mistake, @TempDir Path folder) throws Exception {
    String classPath = System.getProperty("java.class.path");
    String source = Files.readString(mistake.source());
    assertThat(source).as("the line to spoil").containsOnlyOnce(mistake.right);
    Path spoilt =
        Files.writeString(
            folder.resolve(mistake.source().getFileName()),
            source.replace(mistake.right, mistake.wrong));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    classPath,
                    "-d",
                    folder.toString(),
                    spoilt.toString()))
        .isZero();

    List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      var search =
          (BiFunction<String, Long, String>)
              loader.loadClass(Search.class.getName()).getConstructor().newInstance();
      String result = search.apply(mistake.promise.name(), mistake.firstSeed());
      System.out.printf("%s: %.100s%n", mistake, result);
      assertThat(result).startsWith("caught");
    }
  }
}
