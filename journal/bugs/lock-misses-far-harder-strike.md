# With `--known`, a rare listed problem could grow far worse

Status: fixed.

Found by a model, testing the fixes to the gate. A listed bug spoiled one total in 100 after a third restart. A commit made it spoil them all, and still exited with 4.

**Cause.** `Extent` only counted the trials that were worse than the worst known one, and asked that the count be beyond chance at 1 in 10,000. With seven struck trials or fewer in each run, no count is.

**Fix.** The size counts too. A run is worse if its mean struck trial has twenty times as much as the worst known one. [A smaller factor was too eager](known-calls-unchanged-job-worse.md).
The median was tried first, and missed a hundredfold rise in the test's runs of few trials. The largest trial would trip on a long tail.

**Test.** `KnownOptionTest.aRareProblemMayNotStrikeFarHarder`, with 350 synthetic sequences of runs.
