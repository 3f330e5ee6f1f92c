package dev.tidemark.sim.spi;

import java.util.Map;
import java.util.Set;

/**
 * How an engine is to host one execution of a seed. It ignores what its jobs have no use for.
 *
 * @param retraced the operators through which records are followed by their values
 * @param addedUp the operators whose rows stand for all the records that changed the state which
 *     they were read from. Those records then arrive with the row.
 * @param keepsFirings whether {@link Engine#firings} is wanted
 * @param lastingState whether no state runs out by its time to live
 * @param everyRowOf the outputs in whose tables a row that meets another is shown as a new one
 * @param fineDigits whether a table's timestamps are shown with all the digits of their columns
 * @param takesShortcuts whether it takes them even for a seed that has none
 * @param lookBackMillis by topic, how far back a source starts at its most recent, if its {@link
 *     StartingTime} moves with the clock
 */
public record Instructions(
    Set<String> retraced,
    Set<String> addedUp,
    boolean keepsFirings,
    boolean lastingState,
    Set<String> everyRowOf,
    boolean fineDigits,
    boolean takesShortcuts,
    Map<String, Long> lookBackMillis) {
  public static final Instructions NONE =
      new Instructions(Set.of(), Set.of(), false, false, Set.of(), false, false, Map.of());
}
