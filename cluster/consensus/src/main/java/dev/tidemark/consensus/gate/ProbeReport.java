package dev.tidemark.consensus.gate;

import java.util.Set;

/**
 * A node's answer to a probe. Even a node that has not rejoined answers.
 *
 * @param bootId differs on every start
 * @param voters everyone whose vote may count, by this node's log
 * @param landmark see {@link Landmarks}
 * @param recovered whether its log holds all that it may have forgotten
 * @param startsHeard of the node that asked; 0 from a release that does not count them
 */
public record ProbeReport(
    String id,
    long bootId,
    long term,
    Position log,
    Set<String> voters,
    Position landmark,
    boolean recovered,
    int startsHeard,
    Departures departures,
    LastChange lastChange) {}
