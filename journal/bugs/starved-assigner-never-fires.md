# An assigner with a subtask that got no records passed

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. Two currencies reached two of four assigners. The final watermark released every row, and all were right. On
Flink none was written.

**Cause.** The oracle's watermark is made from the job's checked claims. A subtask with no records owed no claim, so both stood still together, and
nothing was ever overdue.

**Fix.** The host notes each keyed operator's highest watermark until the input begins to end. `Standstills` fails the trial if that did not rise in
the second half, though the job completed checkpoints and the true events of every partition let it pass one of the operator's timers. This needs no
contract, so it also covers a generator of the job's own under `compare`.

**Test.** `NeverWritesIT`: `soDoesAnAssignerWithASubtaskThatGetsNoRecords` and `aWatermarkThatNeverMovesFailsUnderEveryContract`, under all five
contracts, and `withFewRecordsItOnlyKeepsTheRunFromPassing`.

**What else.** I first meant to judge the tasks that make watermarks, but an operator of the job's own may make up for a silent source. A bound on lag
would have blamed SQL's interval join, which delays watermarks on purpose. So only a standstill counts. With under 1,000 records a subtask may starve
by chance, and then the run is only inconclusive, unless another trial sees time move. Trials with a rescale are not judged, since a wider job may
starve where the spec's does not. A watermark that moves, but far too slowly, is still not found under `compare`. The run on real Flink was the
finder's, and was not repeated.

**Cost.** Verdicts have two new groups of cells, `missed` and `met`.
