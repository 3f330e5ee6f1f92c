# A sick worker that has left ties every run of a commit

Status: mended in 0.9.0. The tie is right, and [`cluster distrust`](../one-rule-confirms-a-failure.md) now ends it.

Found by a model, testing the fixes to the gate. One of two workers failed seed 5 of a right job, and was taken away. The run was cancelled. A run of other seeds, under another label, took up seed 5. The sound worker passed it seven times, and the run did not pass.

**Cause.** A finding [outlives its run](election-forgets-withheld-finding.md), and [each new run of the commit takes it up](cancel-leaves-finding-undecided.md). One worker's word against another's is a tie, and the word that the state keeps never lapses.

**Why the cluster cannot end it by itself.** The leader sees the same reports if the job is wrong, the finder was sound, and the worker that is left cannot see the bug. `OpenFindingsTest.aFindingThatWaitsOutlivesItsLeaderAndItsRun` has that case. A word that lapsed would let that job pass, and so would undoing either fix. An inconclusive run is the lesser harm.

**What to do.** Start one more worker. It breaks the tie, and the right job passes.

**Test.** `OpenFindingsTest.aDepartedFinderTiesRunsOfOtherSeedsUntilItIsDistrusted`.
