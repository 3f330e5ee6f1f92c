package dev.tidemark.coordinator.confirmation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.confirmation.Confirmation.State;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the rule to every set of up to six executions on four machines. */
class ConfirmationTest {
  private static final int MOST_EXECUTIONS = 6;
  private static final List<String> SOUND = List.of("b", "c", "d");
  private static final String SICK = "a";

  private static final Verdict PASS = Stubs.pass(0);
  private static final Verdict FAIL = Stubs.fail(0, FindingKind.LOST);

  /** All that a sick machine may give. A sound one gives the first or the second. */
  private static final List<Verdict> RESULTS =
      List.of(
          PASS,
          FAIL,
          Stubs.pass(0, "other"),
          withTrace(FAIL, "other"),
          withTrace(FAIL, "thrown").endedBy(new Ending(Ending.Kind.CRASH_LOOP, "at Job.map")),
          withTrace(FAIL, "diverged").endedBy(new Ending(Ending.Kind.DIVERGED, "they differ")));

  private static Verdict withTrace(Verdict usual, String trace) {
    return new Verdict(
        0,
        usual.outcome(),
        Stubs.digest(trace, 0),
        usual.outputSha256(),
        usual.checks(),
        usual.findings(),
        null,
        List.of(),
        List.of());
  }

  private static Stream<Word> warmAndNew(String machine, Verdict verdict) {
    return Stream.of(true, false).map(warm -> Word.of(machine, 0, warm, verdict, null));
  }

  /** Visits each multiset of these kinds that has a failure. Each word has a JVM of its own. */
  private static void forEachSet(
      List<Word> kinds, int from, List<Word> words, Consumer<List<Word>> visitor) {
    if (words.stream().anyMatch(Word::fails)) {
      visitor.accept(words);
    }
    for (int i = from; i < kinds.size() && words.size() < MOST_EXECUTIONS; i++) {
      Word kind = kinds.get(i);
      words.add(
          new Word(kind.machine(), words.size(), kind.warm(), kind.verdict(), kind.claim(), null));
      forEachSet(kinds, i, words, visitor);
      words.remove(words.size() - 1);
    }
  }

  private static void require(boolean holds, String rule, Supplier<List<Word>> words) {
    if (!holds) {
      throw new AssertionError(rule + ": " + words.get());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withOneSickMachineNoSavedFailureIsWrongAndNoDisputedSeedPassesWrongly(boolean jobIsRight) {
    Verdict truth = jobIsRight ? PASS : FAIL;
    List<Word> kinds =
        Stream.concat(
                RESULTS.stream().flatMap(result -> warmAndNew(SICK, result)),
                SOUND.stream().flatMap(machine -> warmAndNew(machine, truth)))
            .toList();
    int[] sets = {0, 0};
    forEachSet(
        kinds,
        0,
        new ArrayList<>(),
        words -> {
          Confirmation seed = new Confirmation(words, 2, Set.of());
          List<Word> believed = words.stream().filter(seed::believes).toList();
          sets[believed.isEmpty() ? 0 : 1]++;
          for (Word word : believed) {
            require(word.fails() != jobIsRight, "A wrong outcome is believed", () -> words);
            require(
                !jobIsRight || seed.beside(word).stream().noneMatch(Word::fails),
                "A failure is saved beside a right job's pass",
                () -> words);
            require(
                seed.outvotedBy(word).stream().allMatch(SICK::equals),
                "A sound machine is blamed",
                () -> words);
          }
          checkProgress(seed, words);
          List<Word> reversed = new ArrayList<>(words);
          Collections.reverse(reversed);
          require(
              new Confirmation(reversed, 2, Set.of()).state() == seed.state(),
              "The order matters",
              () -> words);
        });
    assertThat(sets[0]).as("undecided sets").isGreaterThan(10_000);
    assertThat(sets[1]).as("decided sets").isGreaterThan(1_000);
  }

  /** Two sound machines decide, unless the sick one has raised an alarm by itself. */
  private static void checkProgress(Confirmation seed, List<Word> words) {
    List<Word> sound = words.stream().filter(word -> !word.machine().equals(SICK)).toList();
    boolean enough =
        sound.stream().map(Word::machine).distinct().count() >= 2
            && sound.stream().anyMatch(word -> !word.warm());
    boolean steady = words.stream().allMatch(seed::isSteady);
    require(
        !(enough && steady) || sound.stream().allMatch(seed::believes),
        "Two sound machines are not believed",
        () -> words);
    require(
        !steady || seed.state() != State.ALARM, "One steady machine raises an alarm", () -> words);
    require(
        seed.state() == State.ALARM || seed.needs("another"),
        "No machine could bring it further",
        () -> words);
  }

  /** Each word is a machine, P or F for a result, a digit for other digests, and w if warm. */
  @ParameterizedTest
  @CsvSource({
    "1, aF, WAITS",
    "1, aFw aFw, WAITS",
    "1, aFw aF, SETTLED",
    "1, aFw aP, ALARM",
    "1, aF aF2, ERRATIC",
    "1, aF aF bP, WAITS",
    "2, aF aF aF, WAITS",
    "2, aFw bFw, WAITS",
    "2, aFw bF, SETTLED",
    "2, aF bP bP, WAITS",
    "2, aF bP cP, SETTLED",
    "2, aF bP cP2, ALARM",
    "2, aF bF2 cP dP, ALARM",
    "2, aF aP bP cP, ALARM",
    "2, aFw bP cFw dP, ERRATIC",
    "2, aF aF2 bF3, WAITS",
    "2, aF aF2 bF3 bF4, ERRATIC"
  })
  void someSetsByHand(int witnesses, String set, State expected) {
    List<Word> words = new ArrayList<>();
    for (String word : set.split(" ", -1)) {
      String digests = word.substring(1).replace("w", "");
      Verdict verdict = withTrace(word.charAt(1) == 'P' ? PASS : FAIL, digests);
      words.add(Word.of(word.substring(0, 1), words.size(), word.endsWith("w"), verdict, null));
    }

    assertThat(new Confirmation(words, witnesses, Set.of()).state()).isEqualTo(expected);
  }

  @Test
  void aMachineIsNotItsOwnWitness_thoughTheKindIsConfirmed() {
    Word first = Word.of(SICK, 1, true, FAIL, null);
    Word again = Word.of(SICK, 2, false, FAIL, null);

    Confirmation known = new Confirmation(List.of(first, again), 2, Set.of(first.claim()));

    assertThat(known.believes(again)).isTrue();
    assertThat(known.beside(again)).isEmpty();
  }
}
