# With `--known`, an unchanged job was called worse

Status: fixed.

Found by a model, testing the fixes to the gate. Five trials that lost one row each wrote the lock. On other seeds four lost 2 to 10, and the gate gave 1. Up to 0.6% of pairs of runs did so, drawn from 300 real verdicts of each of five planted bugs.

**Cause.** [The test of a problem's size](lock-misses-far-harder-strike.md) took a factor as low as 4, from a model of evenly spread sizes. Real counts are mostly 1, with a long tail.

**Fix.** The factor is 20. That was not tried on those 300 verdicts.

**Test.** `KnownOptionTest.aLongTailIsNoRise`.
