package dev.tidemark.oracle.sequential;

import dev.tidemark.oracle.rows.Difference;
import dev.tidemark.oracle.rows.RowTable;
import dev.tidemark.spec.contract.Contract;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives each key a model of its own, so that the outcomes to try are a sum over keys and not a
 * product. The job is wrong if no outcome of one key fits its rows, or if it has a row that no
 * outcome of any key gives. Both hold only if the keys {@link #areIndependent}.
 */
final class KeyByKey {
  private final class Key {
    final String text;
    final IntList places;

    /** By output, the job's rows that name this key. */
    final List<IntSet> named = rowSets();

    Set<Race> reversed = new HashSet<>();
    int races;

    Key(String text, IntList places) {
      this.text = text;
      this.places = places;
    }
  }

  private final Predictor predictor;
  private final Prediction whole;
  private final int outputs;
  private final List<Key> keys = new ArrayList<>();

  /** By output, the job's rows that name no key. */
  private final List<IntSet> unnamed;

  private long eventsLeft;

  /** Starts from a prediction for all keys, and plays about so many events. */
  KeyByKey(Predictor predictor, Prediction whole, long events) {
    this.predictor = predictor;
    this.whole = whole;
    eventsLeft = events;
    outputs = whole.differences.size();
    unnamed = rowSets();
    Map<Long, Key> byNumber = new HashMap<>();
    predictor
        .arrivals
        .byKey(any -> true)
        .forEach(
            (number, places) -> {
              Key key = new Key(predictor.keyText(number), places);
              keys.add(key);
              byNumber.put(number, key);
            });
    for (Race race : whole.races) {
      Key key = Objects.requireNonNull(byNumber.get(race.key()));
      key.races++;
      if (whole.reversed.contains(race)) {
        key.reversed.add(race);
      }
    }
    keys.sort(Comparator.comparingInt(key -> key.races));
  }

  /** Whether the keys give alone what they give together, also with every race turned round. */
  boolean areIndependent() {
    return addUpTo(whole) && addUpTo(predictor.predict(Race.toggled(whole.reversed, whole.races)));
  }

  private boolean addUpTo(Prediction together) {
    List<RowTable> all = predictor.newTables();
    long[] standing = new long[outputs];
    for (Key key : keys) {
      predictor.play(key.places.iterator(), together.reversed, all);
      // Counted apart, since the last row of an upsert could hide another key's.
      List<RowTable> own = rowsOf(key, together.reversed);
      Arrays.setAll(standing, output -> standing[output] + own.get(output).standingRows().count());
    }
    for (int output = 0; output < outputs; output++) {
      RowTable expected = together.differences.get(output).expected;
      if (standing[output] != expected.standingRows().count()
          || !new Difference(expected, all.get(output)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Whether it is shown that no outcome gives the job's rows. */
  boolean refute(Contract contract) {
    sortTheJobsRows(contract);
    for (Key key : keys) {
      Outcomes outcomes = new Outcomes(reversed -> fit(key, reversed), key.reversed);
      boolean refuted = allOffend(key, outcomes);
      key.reversed = outcomes.nearest();
      if (refuted) {
        return true;
      }
    }
    return hasARowOfNoKey();
  }

  /** Each key's nearest outcome. */
  Set<Race> nearest() {
    Set<Race> reversed = new HashSet<>();
    keys.forEach(key -> reversed.addAll(key.reversed));
    return reversed;
  }

  /**
   * Takes from some rows of an output those that any outcome of any key gives. Returns whether all
   * outcomes were tried that could give one of the rest.
   */
  boolean takeGiven(Contract contract, int output, IntSet rows) {
    RowTable committed = predictor.committed.of(output);
    KeyNames names = learnNames(contract).get(output);
    Map<String, IntSet> byName = new HashMap<>();
    rows.forEach(
        row ->
            byName
                .computeIfAbsent(names.keyOf(committed, row), first -> new IntOpenHashSet())
                .add(row));
    Set<String> unfinished = new HashSet<>();
    for (Key key : keys) {
      for (String name : List.of(key.text, KeyNames.NO_KEY)) {
        IntSet open = byName.getOrDefault(name, IntSet.of());
        if (key.races > 0
            && !open.isEmpty()
            && !allOffend(
                key, new Outcomes(reversed -> take(key, reversed, output, open), key.reversed))) {
          unfinished.add(name);
        }
      }
    }
    rows.clear();
    byName.values().forEach(rows::addAll);
    return unfinished.stream().allMatch(name -> Objects.requireNonNull(byName.get(name)).isEmpty());
  }

  private Outcomes.Score take(Key key, Set<Race> reversed, int output, IntSet open) {
    List<RowTable> given = predictor.newTables();
    List<Race> races = predictor.play(key.places.iterator(), reversed, given);
    open.retainAll(Difference.strangeTo(given.get(output), predictor.committed.of(output), open));
    return new Outcomes.Score(races, open.size());
  }

  private List<KeyNames> learnNames(Contract contract) {
    List<KeyNames> names = new ArrayList<>();
    whole.differences.forEach(each -> names.add(new KeyNames(contract)));
    for (Key key : keys) {
      List<RowTable> rows = rowsOf(key, key.reversed);
      for (int output = 0; output < outputs; output++) {
        names.get(output).learn(key.text, rows.get(output));
      }
    }
    return names;
  }

  private void sortTheJobsRows(Contract contract) {
    List<KeyNames> names = learnNames(contract);
    Map<String, Key> byText = new HashMap<>();
    keys.forEach(key -> byText.put(key.text, key));
    for (int output = 0; output < outputs; output++) {
      RowTable committed = predictor.committed.of(output);
      for (int row : committed.standingRows().toArray()) {
        Key key = byText.get(names.get(output).keyOf(committed, row));
        (key == null ? unnamed : key.named).get(output).add(row);
        predictor.step();
      }
    }
  }

  /** Counts the key's rows that the job lacks, and the job's that name the key and are not its. */
  private Outcomes.Score fit(Key key, Set<Race> reversed) {
    List<RowTable> expected = predictor.newTables();
    List<Race> races = predictor.play(key.places.iterator(), reversed, expected);
    long offences = 0;
    for (int output = 0; output < outputs; output++) {
      IntSet named = key.named.get(output);
      IntSet rows = new IntOpenHashSet(named);
      alike(output, expected).forEach(rows::add);
      Difference difference = predictor.compare(output, expected.get(output), rows);
      if (!predictor.mayBeRightForALostHistory(output, difference)) {
        offences +=
            difference.missingCount() + difference.surplus().filter(named::contains).count();
      }
    }
    return new Outcomes.Score(races, (int) offences);
  }

  /** Lets each key claim all unnamed rows that any of its outcomes gives, and sees what is left. */
  private boolean hasARowOfNoKey() {
    if (!anyUnnamedIsSurplus()) {
      return false;
    }
    for (Key key : keys) {
      List<IntSet> claimed = rowSets();
      if (!allOffend(key, new Outcomes(reversed -> claim(key, reversed, claimed), key.reversed))) {
        return false;
      }
      for (int output = 0; output < outputs; output++) {
        unnamed.get(output).removeAll(claimed.get(output));
      }
    }
    List<RowTable> nothing = predictor.newTables();
    for (int output = 0; output < outputs; output++) {
      Difference left = predictor.compare(output, nothing.get(output), unnamed.get(output));
      if (!left.isEmpty() && !predictor.mayBeRightForALostHistory(output, left)) {
        return true;
      }
    }
    return false;
  }

  private boolean anyUnnamedIsSurplus() {
    return IntStream.range(0, outputs)
        .anyMatch(
            output ->
                whole.differences.get(output).surplus().anyMatch(unnamed.get(output)::contains));
  }

  /** Always reports an offence, so that every outcome is tried. */
  private Outcomes.Score claim(Key key, Set<Race> reversed, List<IntSet> claimed) {
    List<RowTable> expected = predictor.newTables();
    List<Race> races = predictor.play(key.places.iterator(), reversed, expected);
    for (int output = 0; output < outputs; output++) {
      IntSet rows =
          IntOpenHashSet.toSet(alike(output, expected).filter(unnamed.get(output)::contains));
      predictor.compare(output, expected.get(output), rows).surplus().forEach(rows::remove);
      claimed.get(output).addAll(rows);
    }
    return new Outcomes.Score(races, 1);
  }

  private boolean allOffend(Key key, Outcomes outcomes) {
    boolean all = outcomes.allOffend(eventsLeft / key.places.size());
    eventsLeft -= (long) outcomes.runs() * key.places.size();
    return all;
  }

  private IntStream alike(int output, List<RowTable> expected) {
    return predictor.committed.of(output).standingLike(expected.get(output));
  }

  private List<RowTable> rowsOf(Key key, Set<Race> reversed) {
    List<RowTable> rows = predictor.newTables();
    predictor.play(key.places.iterator(), reversed, rows);
    return rows;
  }

  private List<IntSet> rowSets() {
    return IntStream.range(0, outputs).<IntSet>mapToObj(output -> new IntOpenHashSet(0)).toList();
  }
}
