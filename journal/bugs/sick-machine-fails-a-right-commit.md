# A sick machine turned a right commit red through a wrong one

Status: fixed in 0.10.0.

Found by a model, sweeping the simulated cluster from seed 3000000000, where commits reuse verdicts. It showed in 10 of 2,500 histories with the first form of the fix below, and seven of those ten also broke without it.

**Cause.** A wrong commit had taken a confirmed failure from its lender, and so needed no witness for that kind, but had no row of its own. A sick machine's false failure then became its first row, and failed every commit that was alike in those few reads. A machine's own second execution counted as its witness too.

**Fix.** A row fails another commit only once as many machines as the cluster asks for have seen its seed fail. [The second bug of one kind](second-bug-of-one-kind-has-no-row.md) has the mechanism.

**Wrong guess.** I first blamed only the machine that repeats itself. Mending that changed none of the histories.

**Tests.** `HistoryTest.aSickMachineFailsNoRightCommit`, `AlikeFailuresTest.evenACommitsFirstFailureFailsNoOtherOnOneMachinesWord` and `ConfirmationTest.aMachineIsNotItsOwnWitness_thoughTheKindIsConfirmed`.
