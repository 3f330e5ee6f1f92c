# A second bug with one kind of finding reached no other commit

Status: fixed in 0.10.0.

Found by a model, testing [the rows of failures](../rows-of-failures.md). A run found two bugs of one kind, and an earlier commit that had only the second one passed.

**Cause.** Once a kind is confirmed, later failures are saved on one machine's word. To give each a row let a sick machine fail the mended commit, so one that had read less got none, and no kind got more than four.

**Fix.** A failure needs no row if another's reads are part of its own, since every commit that it would reach is reached already. Any other gets a row, and its run asks a second machine for the seed. Until that has agreed, alike commits are inconclusive. A cancel does not end the wait, and the next submit takes the seed up.

| Option | Why not, or why |
|---|---|
| Withhold such a failure, like the first of its kind | The leader would have to keep each word's reads, and each witness costs a new JVM |
| Count it at once | That is the sick machine's case |
| Let the mark of a recheck stand for the witness | Tried. A machine rechecks itself when no other is there, and the simulated cluster showed that |
| **A row that counts once two machines have seen its seed fail** | Chosen |

**Cost.** Up to 16 more executions in warm runners for each kind and place of a failed run. With `witnesses 1` there are none.

**The limit.** A failure is known by all that its runner had read. So a second bug that shows only in runners which had read the first one's classes, or only after 16 rows, is left to the five seeds that later commits run again. To be exact would take a new JVM for every failed seed.

**Tests.** `AlikeFailuresTest`. Its `aFailureThatNeededNoWitnessCarriesItsKindToNoFurtherCommit` demanded a pass in the very state in which this bug's test forbade one. `aSickMachinesSecondFailureFailsNoOtherCommit` replaces it: the commit never fails, and passes once the machine is distrusted.
