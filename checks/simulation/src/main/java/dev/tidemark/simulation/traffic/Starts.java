package dev.tidemark.simulation.traffic;

/** What the slots of one playback have spent on new runners, beside their trials. */
public final class Starts {
  long runners;
  double lostMillis;
  double trialMillis;

  double lostShare() {
    return lostMillis / (lostMillis + trialMillis);
  }
}
