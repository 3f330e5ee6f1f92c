package dev.tidemark.determinism.runtime;

import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pipeline's lists, sets, maps, entries and annotations hashing as the JDK's equal ones do.
 *
 * <p>The JDK's collections give their elements' hashes as their own asker sees them: salted for the
 * pipeline, and constant for one of the JDK's tables. A library's collection asks for itself, and
 * may have kept the answer. So its hash is put into the asker's terms as it is returned.
 */
public final class CollectionHashes {
  /** More than a heap holds, as in a range or a product, whose elements are made on demand. */
  private static final int MOST_ELEMENTS = 1 << 26;

  /** A collection with a hash of another kind may contain itself. */
  private static final int MOST_LEVELS = 64;

  /** So many are walked each time, since a job may make such a collection for each record. */
  private static final int FEW_ELEMENTS = 500;

  /** What walks have found. It holds while the collection's own hash and the salt stay the same. */
  static final class Walked {
    final int own;
    final long salt;
    final int plain;
    @Nullable Integer salted;

    Walked(int own, long salt, int plain) {
      this.own = own;
      this.salt = salt;
      this.plain = plain;
    }
  }

  private final boolean salted;
  private int elements;

  private CollectionHashes(boolean salted) {
    this.salted = salted;
  }

  /** Called with what a collection's {@code hashCode} is about to return. */
  public static int agreed(int hash, Object collection) {
    World trial = Control.trial();
    if (trial == null || !isCollection(collection)) {
      return hash;
    }
    Walked walked = walked(trial, collection, hash);
    int plain = walked.plain;
    if (plain == hash && !AskedHashes.isAsked()) {
      return hash;
    }
    if (walked.salted == null) {
      walked.salted = new CollectionHashes(true).ofWhole(collection, hash);
    }
    int salted = walked.salted;
    if (plain == salted || (hash != plain && hash != salted)) {
      return hash;
    }
    return AskedHashes.asksForConstants() ? plain : salted;
  }

  private static Walked walked(World trial, Object collection, int hash) {
    Map<Integer, Walked> known = trial.walkedCollections;
    Walked walked = known.isEmpty() ? null : known.get(System.identityHashCode(collection));
    if (walked == null || walked.own != hash || walked.salt != trial.salt()) {
      CollectionHashes walk = new CollectionHashes(false);
      walked = new Walked(hash, trial.salt(), walk.ofWhole(collection, hash));
      if (walk.elements > FEW_ELEMENTS) {
        known.put(System.identityHashCode(collection), walked);
      }
    }
    return walked;
  }

  private static boolean isCollection(@Nullable Object value) {
    return value instanceof Set
        || value instanceof List
        || value instanceof Map
        || value instanceof Map.Entry
        || value instanceof Annotation;
  }

  private int ofWhole(Object collection, int ifTooLarge) {
    int before = AskedHashes.leave();
    try {
      int hash = of(collection, 0);
      return elements > MOST_ELEMENTS ? ifTooLarge : hash;
    } catch (UnsupportedOperationException cannotBeWalked) {
      return ifTooLarge;
    } finally {
      AskedHashes.exit(before, 0);
    }
  }

  /** As the interfaces define it. */
  private int of(@Nullable Object value, int level) {
    if (++elements > MOST_ELEMENTS || level > MOST_LEVELS) {
      elements = MOST_ELEMENTS + 1;
      return 0;
    } else if (value instanceof List<?> list) {
      return fold(list, 1, 31, level);
    } else if (value instanceof Set<?> set) {
      return fold(set, 0, 1, level);
    } else if (value instanceof Map<?, ?> map) {
      return fold(map.entrySet(), 0, 1, level);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return of(entry.getKey(), level + 1) ^ of(entry.getValue(), level + 1);
    } else if (value instanceof Annotation annotation) {
      return ofMembers(annotation, level);
    }
    return value == null ? 0 : salted ? AskedHashes.of(value) : value.hashCode();
  }

  private int ofMembers(Annotation annotation, int level) {
    int hash = 0;
    for (Method member : annotation.annotationType().getDeclaredMethods()) {
      if (!member.isSynthetic()) {
        hash += (127 * member.getName().hashCode()) ^ ofMember(valueOf(member, annotation), level);
      }
    }
    return hash;
  }

  private int ofMember(@Nullable Object value, int level) {
    if (value instanceof Object[] values) {
      return fold(Arrays.asList(values), 1, 31, level);
    }
    // Wrapping an array of primitives adds 31 to its hash.
    return value != null && value.getClass().isArray()
        ? Arrays.deepHashCode(new Object[] {value}) - 31
        : of(value, level + 1);
  }

  private static @Nullable Object valueOf(Method member, Annotation annotation) {
    try {
      member.setAccessible(true);
      return member.invoke(annotation);
    } catch (ReflectiveOperationException e) {
      throw new UnsupportedOperationException(e);
    }
  }

  private int fold(Collection<?> values, int first, int factor, int level) {
    if (values.size() > MOST_ELEMENTS) {
      elements = MOST_ELEMENTS + 1;
    }
    int hash = first;
    for (Object value : values) {
      if (elements > MOST_ELEMENTS) {
        break;
      }
      hash = factor * hash + of(value, level + 1);
    }
    return hash;
  }
}
