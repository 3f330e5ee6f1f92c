package dev.tidemark.flink.retrace;

import dev.tidemark.sim.spi.EngineFailure;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Walks one record after another, and hashes the text of each plain value in it. */
final class ValueHashes {
  private static final long FACTOR = 0x9E3779B97F4A7C15L;

  private static final int MAX_DEPTH = 6;
  private static final int SHORTEST_TIME = 10;
  private static final int LONGEST_NUMBER = 19;
  private static final long[] NO_TIMES = {};
  private static final String EPOCHS_TEXT = Instant.EPOCH.toString();

  private static final Pattern ISO_TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d.*");

  /** A value within a record that is still text, such as JSON or CSV. */
  private static final Pattern TOKEN = Pattern.compile("[^\\s\",;|{}\\[\\]:=][^\\s\",;|{}\\[\\]]*");

  /**
   * @param prefix the hash of its name and an equals sign
   */
  private record Named(Field field, long prefix) {}

  private static final ClassValue<List<Named>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Named> computeValue(Class<?> type) {
          List<Named> fields = new ArrayList<>();
          for (Class<?> each = type; !each.getModule().isNamed(); each = each.getSuperclass()) {
            Arrays.stream(each.getDeclaredFields())
                .filter(ValueHashes::holdsValue)
                .sorted(Comparator.comparing(Field::getName))
                .forEach(field -> fields.add(new Named(field, hash(1, field.getName() + "="))));
          }
          fields.forEach(named -> named.field.setAccessible(true));
          return fields;
        }
      };

  private long[] all = new long[32];
  private int count;
  private long[] times = NO_TIMES;

  /** The fields whose first value is yet to come. */
  private final long[] prefixes = new long[MAX_DEPTH];

  private int waiting;

  /** Records that are compared mostly have one time, whose text is dear to make. */
  private Instant lastInstant = Instant.EPOCH;

  private String lastInstantsText = EPOCHS_TEXT;

  RecordValues of(@Nullable Object record, long timestamp) {
    count = 0;
    waiting = 0;
    times = NO_TIMES;
    collect(record, MAX_DEPTH);
    if (times.length == 0) {
      add(Long.toString(timestamp), true);
    }
    long whole = 0;
    for (int at = 0; at < count; at++) {
      whole = whole * FACTOR + all[at];
    }
    long[] sorted = Arrays.copyOf(all, count);
    Arrays.sort(sorted);
    return new RecordValues(whole, sorted, times);
  }

  /** Avro's records point to their schema, and many classes keep a hash or size once asked. */
  private static boolean holdsValue(Field field) {
    return (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
        && !field.isSynthetic()
        && !field.getType().getName().equals("org.apache.avro.Schema")
        && !field.getName().matches("(?i).*(memoized|cached).*");
  }

  @SuppressWarnings("JavaUtilDate")
  private void collect(@Nullable Object value, int depth) {
    if (value == null || depth == 0) {
      add("", false);
    } else if (value instanceof String text) {
      addWithItsParts(text);
    } else if (value instanceof byte[] bytes) {
      addWithItsParts(new String(bytes, StandardCharsets.ISO_8859_1));
    } else if (value instanceof Number || value instanceof Enum<?> || value instanceof Boolean) {
      add(value.toString());
    } else if (value instanceof Instant time) {
      lastInstantsText = time.equals(lastInstant) ? lastInstantsText : time.toString();
      lastInstant = time;
      add(lastInstantsText, true);
    } else if (value instanceof CharSequence) {
      addWithItsParts(value.toString());
    } else if (value instanceof Date date) {
      add(Long.toString(date.getTime()));
    } else if (value instanceof Character || value instanceof Temporal || value instanceof UUID) {
      add(value.toString());
    } else if (value instanceof Map<?, ?> map) {
      map.values().forEach(each -> collect(each, depth - 1));
    } else if (value instanceof Iterable<?> many && value.getClass().getModule().isNamed()) {
      many.forEach(each -> collect(each, depth - 1));
    } else if (value.getClass().isArray()) {
      for (int i = 0; i < Array.getLength(value); i++) {
        collect(Array.get(value, i), depth - 1);
      }
    } else {
      for (Named each : FIELDS.get(value.getClass())) {
        prefixes[waiting++] = each.prefix;
        collect(read(each.field, value), depth - 1);
        waiting = Math.max(0, waiting - 1);
      }
    }
  }

  private void addWithItsParts(String text) {
    add(text);
    for (int at = 0; at < text.length(); at++) {
      if (separates(text.charAt(at))) {
        List<String> parts = TOKEN.matcher(text).results().map(MatchResult::group).toList();
        if (parts.size() > 1) {
          parts.forEach(this::add);
        }
        return;
      }
    }
  }

  private static boolean separates(char next) {
    return switch (next) {
      case '"', ',', ';', '|', '{', '}', '[', ']' -> true;
      default -> next <= ' ';
    };
  }

  private void add(String text) {
    add(text, text.length() >= SHORTEST_TIME && looksLikeATime(text));
  }

  /** Seconds or less since 1970, or an ISO date with a time. */
  private static boolean looksLikeATime(String text) {
    int digits = 0;
    while (digits < text.length() && text.charAt(digits) >= '0' && text.charAt(digits) <= '9') {
      digits++;
    }
    return digits == text.length()
        ? digits <= LONGEST_NUMBER
        : digits > 0 && text.charAt(digits) == '-' && ISO_TIME.matcher(text).matches();
  }

  private void add(String text, boolean isTime) {
    long hash = hash(1, text);
    all = count + waiting < all.length ? all : Arrays.copyOf(all, 2 * all.length);
    all[count++] = hash;
    if (isTime && (times.length == 0 || Arrays.stream(times).noneMatch(known -> known == hash))) {
      times = Arrays.copyOf(times, times.length + 1);
      times[times.length - 1] = hash;
    }
    // A small number is often in some other field too, so one that keeps its name counts twice.
    while (waiting > 0) {
      all[count++] = hash(prefixes[--waiting], text);
    }
  }

  private static long hash(long before, String text) {
    long hash = before;
    for (int at = 0; at < text.length(); at++) {
      hash = Long.rotateLeft((hash + text.charAt(at)) * FACTOR, 29);
    }
    return hash;
  }

  private static @Nullable Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new EngineFailure("Cannot read " + field, e);
    }
  }
}
