package dev.tidemark.coordinator.confirmation;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What follows from the executions of one seed, of which at least one has failed. The order of the
 * words does not matter.
 *
 * <p>A result is believed once two JVMs gave it, one of them new, on as many machines as the
 * cluster asks for. That holds for a pass as for a failure, or one sick machine could pass a wrong
 * job. If another machine disputes it, it always takes two machines.
 *
 * <p>If a machine disagrees with itself, or no single machine can account for the disagreement,
 * that is a determinism alarm. A failure is then saved only if it cannot be one machine's.
 */
public final class Confirmation {
  /** What is known of the seed. */
  public enum State {
    /** Another execution is needed. */
    WAITS,
    /** One result is believed, and any other is the fault of its machine. */
    SETTLED,
    /** The job does not replay, and enough machines saw it fail. All its results are saved. */
    ERRATIC,
    /** The results differ, and the failure may be one machine's. Nothing is saved. */
    ALARM
  }

  private final List<Word> words;
  private final int witnesses;
  private final Set<Claim> confirmed;
  private final State state;

  /**
   * @param words none of which {@link Word#repeats repeats} another
   * @param witnesses how many machines must give a result, 1 or 2
   * @param confirmed the claims of the commit's saved failures
   */
  public Confirmation(List<Word> words, int witnesses, Set<Claim> confirmed) {
    this.words = List.copyOf(words);
    this.witnesses = witnesses;
    this.confirmed = Set.copyOf(confirmed);
    state = decide();
  }

  public List<Word> words() {
    return words;
  }

  public int witnesses() {
    return witnesses;
  }

  public State state() {
    return state;
  }

  private State decide() {
    if (words.size() == 1 && isOfConfirmedKind(words.get(0))) {
      return State.SETTLED;
    }
    if (!doesNotReplay()) {
      return any(this::isBacked) ? State.SETTLED : State.WAITS;
    }
    if (keepsFailing() || any(word -> word.fails() && isOnTwoMachines(word))) {
      return State.ERRATIC;
    }
    return words.stream().allMatch(Word::fails) && !ranOftenEnough() ? State.WAITS : State.ALARM;
  }

  /** Whether this word may be saved as the seed's verdict. */
  public boolean believes(Word word) {
    return switch (state) {
      case SETTLED -> isBacked(word);
      case ERRATIC ->
          isOnTwoMachines(word) || (keepsFailing() && (isSteady(word) || !any(this::isSteady)));
      case WAITS, ALARM -> false;
    };
  }

  /**
   * What is saved with the word that is believed. One that agrees with it serves as its recheck,
   * unless that would make a machine its own witness.
   */
  public List<Word> beside(Word believed) {
    List<Word> others = those(word -> !word.repeats(believed));
    return state == State.ERRATIC
        ? others
        : others.stream()
            .filter(
                word -> word.agreesWith(believed) && word.verdict().agreesWith(believed.verdict()))
            .filter(word -> !word.warm() || !believed.warm())
            .filter(word -> witnesses == 1 || isOnTwoMachines(believed))
            .limit(1)
            .toList();
  }

  /** The machines that are to blame for another result than the one which is believed. */
  public List<String> outvotedBy(Word believed) {
    return state == State.SETTLED ? machines(word -> !word.agreesWith(believed)) : List.of();
  }

  /** Whether an execution on this machine would bring a decision nearer. */
  public boolean needs(String machine) {
    List<Word> own = wordsOf(machine);
    return switch (state) {
      case ALARM -> false;
      case WAITS -> own.isEmpty() || (hasEnoughMachines(own.get(0)) && !doesNotReplay());
      case SETTLED, ERRATIC -> own.stream().allMatch(this::believes);
    };
  }

  /**
   * Whether the machine is a party to a dispute, and has run the seed only once. A second execution
   * cannot settle the dispute, but shows a job that does not replay.
   */
  public boolean couldRepeat(String machine) {
    return state == State.WAITS && wordsOf(machine).size() == 1 && isDisputed();
  }

  /**
   * A witness runs in a new JVM. But new JVMs alone would outvote a failure that earlier trials
   * cause, and hide that leak, so the third machine of such a dispute uses a warm one.
   */
  public boolean wantsNewJvmOn(String machine) {
    boolean mayLeak =
        machinesOf(Word::fails) == 1
            && isDisputed()
            && words.stream().allMatch(word -> word.fails() == word.warm());
    return state == State.WAITS && !(mayLeak && wordsOf(machine).isEmpty());
  }

  public List<Word> wordsOf(String machine) {
    return those(word -> word.machine().equals(machine));
  }

  boolean isDisputed() {
    return differ(words);
  }

  List<String> machines(Predicate<Word> test) {
    return those(test).stream().map(Word::machine).distinct().toList();
  }

  /** Whether the word's machine has never disagreed with itself. */
  boolean isSteady(Word word) {
    List<Word> own = wordsOf(word.machine());
    return !differ(own) && own.stream().noneMatch(Word::diverged);
  }

  private boolean doesNotReplay() {
    return !words.stream().allMatch(this::isSteady)
        || words.stream()
            .allMatch(suspect -> differ(those(word -> !word.machine().equals(suspect.machine()))));
  }

  /**
   * A job that never gives the same digests twice still fails, if every execution breaks its
   * contract, or every one throws the same exception.
   */
  private boolean keepsFailing() {
    Claim first = words.get(0).claim();
    return ranOftenEnough()
        && words.stream()
            .map(Word::claim)
            .allMatch(claim -> claim != null && first != null && claim.isLike(first));
  }

  /** Two executions for each witness. A trial that diverged was two. */
  private boolean ranOftenEnough() {
    return machinesOf(word -> true) >= witnesses
        && words.size() + those(Word::diverged).size() >= 2 * witnesses;
  }

  private boolean isOnTwoMachines(Word word) {
    return machinesOf(word::agreesWith) >= 2;
  }

  private boolean isBacked(Word word) {
    List<Word> alike = those(word::agreesWith);
    return isOfConfirmedKind(word)
        || (hasEnoughMachines(word) && alike.size() >= 2 && !alike.stream().allMatch(Word::warm));
  }

  private boolean hasEnoughMachines(Word word) {
    return isOnTwoMachines(word) || (witnesses == 1 && !isDisputed());
  }

  /** The job is known to fail so, and no machine has passed this seed. */
  private boolean isOfConfirmedKind(Word word) {
    return word.fails() && confirmed.contains(word.claim()) && words.stream().allMatch(Word::fails);
  }

  private static boolean differ(List<Word> some) {
    return some.stream().anyMatch(one -> !some.stream().allMatch(one::agreesWith));
  }

  private int machinesOf(Predicate<Word> test) {
    return machines(test).size();
  }

  private boolean any(Predicate<Word> test) {
    return words.stream().anyMatch(test);
  }

  private List<Word> those(Predicate<Word> test) {
    return words.stream().filter(test).toList();
  }
}
