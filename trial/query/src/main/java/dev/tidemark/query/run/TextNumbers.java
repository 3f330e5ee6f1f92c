package dev.tidemark.query.run;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the first strings that go to a shelf's tapes. A key recurs, and its number is quicker to
 * write than its letters. It also comes back as the same string, which knows its hash.
 */
final class TextNumbers {
  static final int NONE = -1;

  private static final int MOST = 1 << 16;
  private static final int MOST_LETTERS = 64;

  private final List<String> texts = new ArrayList<>();
  private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>(16, 0.5f);

  TextNumbers() {
    numbers.defaultReturnValue(NONE);
  }

  /** It is {@link #NONE} if the text has none and can get none. */
  int numberOf(String text) {
    if (text.length() > MOST_LETTERS) {
      return NONE;
    }
    int number = numbers.getInt(text);
    if (number == NONE && texts.size() < MOST) {
      number = texts.size();
      numbers.put(text, number);
      texts.add(text);
    }
    return number;
  }

  String textOf(int number) {
    return texts.get(number);
  }
}
