# A right chained job's runs without faults differed in their last rows

Status: fixed.

Found by a model, sweeping generated jobs. Job 36, a roll-up of windows behind two relays, was inconclusive under `compare` on seed 4616.

**Cause.** Its log had its last record after 111 s, and ended after 791 s. `Paces` shortened only the silences between records, so every reader went idle before the end.
Presumably the first window task to wake then ended event time at the roll-up, ahead of the others' last rows.

**Fix.** Such a log ends two thirds of an idleness timeout after its last record. Speeding all of it up was tried first, but leaves its empty partitions no time to go idle.

**Left.** Seeds 4608 to 4615 of that job get rows only at the end, before the fix and after it. Those eight alone are inconclusive, and 24 pass.

**Test.** `PacesTest`.
