package com.example.leaks;

import java.lang.annotation.Annotation;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.DayOfWeek;
import java.util.AbstractList;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Equal values hash alike, whoever wrote their classes and whoever asks. */
@SuppressWarnings("all")
public final class EqualHashLeaks {
  private static final List<Object> CONSTANTS =
      List.of(DayOfWeek.MONDAY, TimeUnit.DAYS, String.class, Currency.getInstance("EUR"), "text");

  /** Keeps its hash, as Guava's sets do. */
  static final class KeptSet extends AbstractSet<Object> {
    private final Set<Object> elements;
    private final int hash;
    int walks;

    KeptSet(List<Object> given) {
      elements = new HashSet<>(given);
      hash = elements.stream().mapToInt(element -> element.hashCode()).sum();
    }

    public Iterator<Object> iterator() {
      walks++;
      return elements.iterator();
    }

    public int size() {
      return elements.size();
    }

    public int hashCode() {
      return hash;
    }
  }

  static final class OwnList extends ArrayList<Object> {
    OwnList(List<Object> given) {
      super(given);
    }

    public int hashCode() {
      int hash = 1;
      for (Object element : this) {
        hash = 31 * hash + element.hashCode();
      }
      return hash;
    }
  }

  static final class InheritingSet extends HashSet<Object> {
    InheritingSet(List<Object> given) {
      super(given);
    }
  }

  record Holder(Object value) {}

  /** Looks a key up while it is itself being hashed. */
  record Finder(Map<Object, Integer> table, Object key) {
    public int hashCode() {
      return table.getOrDefault(key, 0);
    }
  }

  /** The shape comes from one generator, and the classes from another. */
  private static Object draw(Random shape, Random classes, int levels) {
    if (levels == 0) {
      return CONSTANTS.get(shape.nextInt(CONSTANTS.size()));
    }
    List<Object> parts = new ArrayList<>();
    for (int left = 1 + shape.nextInt(3); left > 0; left--) {
      parts.add(draw(shape, classes, shape.nextInt(levels)));
    }
    return switch (shape.nextInt(5)) {
      case 0 -> classes.nextBoolean() ? List.copyOf(parts) : new OwnList(parts);
      case 1 -> new Holder(parts.get(0));
      case 2 -> Optional.of(parts.get(0));
      default ->
          List.of(Set.copyOf(parts), new KeptSet(parts), new InheritingSet(parts))
              .get(classes.nextInt(3));
    };
  }

  @Leak(gives = "[]")
  public static Object valuesThatAreEqualAndHashApart() {
    List<Object> apart = new ArrayList<>();
    for (int seed = 0; seed < 20; seed++) {
      Object one = draw(new Random(seed * 7919L), new Random(), 3);
      Object other = draw(new Random(seed * 7919L), new Random(), 3);
      Map<Object, Integer> table = seed % 2 == 0 ? new HashMap<>() : new ConcurrentHashMap<>();
      table.put(one, 1);
      if (!one.equals(other)
          || one.hashCode() != other.hashCode()
          || !table.containsKey(other)
          || Objects.hashCode(new Finder(table, other)) != 1
          || (one instanceof InheritingSet set && set.hashCode() != other.hashCode())) {
        apart.add(one);
      }
    }
    return apart;
  }

  @Leak(gives = "true")
  public static Object aVeryLargeListIsFoundByItsTwin() {
    List<Object> days = new ArrayList<>(Collections.nCopies(10_001, "none"));
    days.add(DayOfWeek.MONDAY);
    return new HashSet<>(List.of(days)).contains(new OwnList(days));
  }

  @Leak(gives = "true")
  public static Object aLargeKeptHashIsWalkedOnceInEachOfItsTerms() {
    List<Object> values = new ArrayList<>(CONSTANTS);
    for (long value = 0; value < 1_000; value++) {
      values.add(value);
    }
    Set<Object> twin = new HashSet<>(values);
    Set<Object> table = new HashSet<>(List.of(twin));
    List<KeptSet> copies = List.of(new KeptSet(values), new KeptSet(values));
    boolean alike = true;
    for (int record = 0; record < 10; record++) {
      Object kept = copies.get(record % 2);
      alike &= table.contains(kept) && kept.hashCode() == twin.hashCode();
    }
    KeptSet first = copies.get(0);
    first.walks = 0;
    new HashSet<>().add(first);
    return alike && first.hashCode() == twin.hashCode() && first.walks == 0;
  }

  @Leak(gives = "true")
  public static Object aLargeListThatChangesIsWalkedAgain() {
    OwnList days = new OwnList(Collections.nCopies(1_000, "none"));
    days.hashCode();
    days.set(999, DayOfWeek.MONDAY);
    return new HashSet<>(List.of(List.copyOf(days))).contains(days);
  }

  @Retention(RetentionPolicy.RUNTIME)
  @interface Of {
    Class<?> value();
  }

  @Of(String.class)
  static final class OfText implements Of {
    public Class<?> value() {
      return String.class;
    }

    public Class<? extends Annotation> annotationType() {
      return Of.class;
    }

    public boolean equals(Object other) {
      return other instanceof Of that && that.value() == value();
    }

    public int hashCode() {
      return (127 * "value".hashCode()) ^ value().hashCode();
    }
  }

  @Leak(gives = "true")
  public static Object anAnnotationIsFoundByAWrittenTwin() {
    return new HashSet<>(List.of(OfText.class.getAnnotation(Of.class))).contains(new OfText());
  }

  @Leak
  public static Object aKeptHashStillDiffersBetweenProcesses() {
    return new KeptSet(CONSTANTS).hashCode();
  }

  @Leak(gives = "7")
  public static Object aListThatHoldsItselfKeepsItsOwnHash() {
    return new AbstractList<Object>() {
      public Object get(int index) {
        return this;
      }

      public int size() {
        return 2;
      }

      public int hashCode() {
        return 7;
      }
    }.hashCode();
  }
}
