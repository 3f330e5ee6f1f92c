package dev.tidemark.query.run;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the strings that recur on their way to a shelf's tapes. A key recurs, and its number is
 * quicker to write than its letters. It also comes back as the same string, which knows its hash.
 */
final class TextNumbers {
  static final int NONE = -1;

  private static final int MOST = 1 << 16;

  /** So many get a number at once. Later ones must come twice, or ids would take all the room. */
  private static final int FIRST = 1 << 10;

  private static final int MOST_LETTERS = 64;

  private final List<String> texts = new ArrayList<>();
  private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>(16, 0.5f);
  private int[] recentHashes = {};

  TextNumbers() {
    numbers.defaultReturnValue(NONE);
  }

  /** It is {@link #NONE} if the text has none and can get none. */
  int numberOf(String text) {
    if (text.length() > MOST_LETTERS) {
      return NONE;
    }
    int number = numbers.getInt(text);
    if (number == NONE && texts.size() < MOST && (texts.size() < FIRST || hasComeBefore(text))) {
      number = texts.size();
      numbers.put(text, number);
      texts.add(text);
    }
    return number;
  }

  private boolean hasComeBefore(String text) {
    if (recentHashes.length == 0) {
      recentHashes = new int[MOST];
    }
    int place = HashCommon.mix(text.hashCode()) & (MOST - 1);
    boolean known = recentHashes[place] == text.hashCode();
    recentHashes[place] = text.hashCode();
    return known;
  }

  String textOf(int number) {
    return texts.get(number);
  }
}
