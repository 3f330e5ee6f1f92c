package dev.tidemark.verdict;

/**
 * A case that a run must meet in some trial, such as a timer that fires with records still to come.
 * A trial need not even know of it. But once one trial has missed it, the run is inconclusive until
 * another has met it.
 *
 * @param what names the case. With {@code why} it tells targets apart, so both are the same for
 *     every seed.
 * @param why what is missing while no trial has met it, and the cure
 */
public record Target(String what, String why, boolean met) {}
