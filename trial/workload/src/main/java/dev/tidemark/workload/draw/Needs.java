package dev.tidemark.workload.draw;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What the events must have, or a contract's joins and tests would always come out one way.
 *
 * @param sessionGapsMillis those of a query's sessions, of which two must merge
 */
public record Needs(List<Pairing> pairings, List<Wanted> wanted, List<Long> sessionGapsMillis) {

  /** A field of an input. */
  public record Place(String input, String field) {}

  /**
   * What some events should have: a text, a key's whole number, a time in milliseconds, or {@link
   * #NEGATIVE}. A time within the first day is a time of day.
   */
  public record Wanted(Place place, String value) {}

  /** Stands for any amount below 0. */
  public static final String NEGATIVE = "-";

  public static Needs allOf(Collection<Needs> some) {
    return new Needs(
        some.stream().flatMap(each -> each.pairings.stream()).distinct().toList(),
        some.stream().flatMap(each -> each.wanted.stream()).distinct().toList(),
        some.stream().flatMap(each -> each.sessionGapsMillis.stream()).distinct().toList());
  }

  /** Whether it is joined with another input. */
  public boolean joins(String input) {
    return pairings.stream()
        .anyMatch(each -> each.ownInput().equals(input) != each.partnerInput().equals(input));
  }

  public boolean names(Place place) {
    return equatedWith(place).size() > 1 || !wantedOf(place, false).isEmpty();
  }

  /** A field, and all that joins make equal to it. */
  public Set<Place> equatedWith(Place place) {
    Set<Place> all = new LinkedHashSet<>(List.of(place));
    for (int known = 0; known < all.size(); ) {
      known = all.size();
      for (Pairing pairing : pairings) {
        for (int part = 0; part < pairing.own().size(); part++) {
          List<Place> both = List.of(pairing.own().get(part), pairing.partner().get(part));
          if (both.stream().anyMatch(all::contains)) {
            all.addAll(both);
          }
        }
      }
    }
    return all;
  }

  /**
   * @param free whether the field can also hold what is wanted of those that it is joined with
   */
  public List<String> wantedOf(Place place, boolean free) {
    Set<Place> places = free ? equatedWith(place) : Set.of(place);
    return wanted.stream()
        .filter(each -> places.contains(each.place))
        .map(Wanted::value)
        .distinct()
        .toList();
  }
}
