package dev.tidemark.workload.code;

import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.stages.Layout;
import dev.tidemark.spec.text.Nearest;
import dev.tidemark.workload.format.Boxing;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a stream's records of the fields that a model emits. Most of their strings are the key in
 * hand or one of a few symbols, so those are numbered only once.
 */
final class EmittedFields {
  private static final int RECENT_TEXTS = 256;

  private final Layout layout;
  private final Texts texts;
  private final String[] names;
  private final Type[] types;

  // By their hashes.
  private final @Nullable String[] recentTexts = new String[RECENT_TEXTS];
  private final long[] recentNumbers = new long[RECENT_TEXTS];

  EmittedFields(Layout layout, Texts texts) {
    this.layout = layout;
    this.texts = texts;
    // A model's names are constants, which its map then finds without comparing characters.
    names = layout.slots().stream().map(slot -> slot.name().intern()).toArray(String[]::new);
    types = layout.slots().stream().map(Layout.Slot::type).toArray(Type[]::new);
  }

  /** It throws for a field or a value that does not fit. */
  long[] record(Map<String, ?> fields, StageModel.Key key) {
    @Nullable Object[] given = new Object[names.length];
    int known = 0;
    for (int place = 0; place < given.length; place++) {
      given[place] = fields.get(names[place]);
      known += given[place] == null ? 0 : 1;
    }
    if (known < fields.size()) {
      requireKnownNames(fields);
    }
    long[] record = new long[given.length];
    for (int place = 0; place < given.length; place++) {
      record[place] =
          types[place].kind() == Type.Kind.TEXT && given[place] instanceof String text
              ? numberOf(text, key)
              : Boxing.unbox(names[place], given[place], types[place], texts);
    }
    return record;
  }

  @SuppressWarnings("ReferenceEquality")
  private long numberOf(String text, StageModel.Key key) {
    if (text == key.text) {
      if (key.textNumber == Texts.UNKNOWN) {
        key.textNumber = texts.intern(text);
      }
      return key.textNumber;
    }
    int at = text.hashCode() & (RECENT_TEXTS - 1);
    if (!text.equals(recentTexts[at])) {
      recentNumbers[at] = texts.intern(text);
      recentTexts[at] = text;
    }
    return recentNumbers[at];
  }

  private void requireKnownNames(Map<String, ?> fields) {
    for (String name : fields.keySet()) {
      if (layout.indexOf(name) < 0) {
        throw new IllegalArgumentException(Nearest.unknown("field", name, layout.names()));
      }
    }
  }
}
