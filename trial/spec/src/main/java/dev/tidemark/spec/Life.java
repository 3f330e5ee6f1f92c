package dev.tidemark.spec;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of what an input's events are about, such as an order that is placed once, filled
 * any number of times, and then closed. In the order of their event times, the events of one life
 * are always a beginning of its steps.
 *
 * @param field the field that says which step an event is
 * @param of the id that each life has to itself; null if that is the input's key
 * @param same the other fields that keep their first value throughout a life
 * @param lasts null if the spec does not say
 * @param inOrder whether a life's events also have that order in their partition
 */
public record Life(
    String field,
    List<Step> steps,
    @Nullable String of,
    List<String> same,
    @Nullable Lasts lasts,
    boolean inOrder) {

  /** Each life may need a key, and a trial has at most this many keys. */
  public static final int MOST_EVENTS = 4_000_000;

  /**
   * @param values an event of this step has any one of them
   */
  public record Step(List<String> values, boolean optional, boolean repeats) {
    /** As the spec writes it, without its mark. */
    public String spelled() {
      return String.join("|", values);
    }
  }

  /** The time from the first event of a life to its last, with both bounds included. */
  public record Lasts(long leastMillis, long mostMillis) {}

  /** Whether each life has a key of its own. */
  public boolean ownsKey() {
    return of == null;
  }

  /** The fields whose values all events of a life take from its first. */
  public List<String> inherited() {
    return Stream.concat(Stream.ofNullable(of), same.stream()).toList();
  }

  /** Whether the life decides a field's value, so that nothing else may set it. */
  public boolean decides(String name) {
    return field.equals(name) || inherited().contains(name);
  }
}
