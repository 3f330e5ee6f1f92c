package dev.tidemark.workload.probe;

/**
 * One instruction of a model.
 *
 * @param instruction its line, and after a space what tells it from all others
 * @param callers tells apart the ways to it, since one helper may round several amounts
 */
public record Place(String instruction, int callers) implements Comparable<Place> {
  /** Such as {@code Limits.java:17}. */
  public String line() {
    return instruction.substring(0, instruction.indexOf(' '));
  }

  /** For a second boundary of the same instruction. */
  Place twin() {
    return new Place(instruction, ~callers);
  }

  /** For one of any number of boundaries. */
  Place part(String name) {
    return new Place(instruction + " " + name, callers);
  }

  @Override
  public int compareTo(Place other) {
    int order = instruction.compareTo(other.instruction);
    return order != 0 ? order : Integer.compare(callers, other.callers);
  }
}
