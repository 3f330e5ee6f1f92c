# A sick worker under a new name was its own second witness

Status: fixed in 0.6.0.

Found by a model, testing the workers. A right job threw on one machine, whose JDK lacked a crypto provider. That worker was killed, wiped and started again, as a pod is, while the sound one was on a long trial. Three of six seeds were saved as failed.

**Cause.** [The second witness](exception-saved-on-one-word.md) was any second name. The witnesses of an inconclusive trial already had a rule for this, and it had not been shared.

**Fix.** Both now ask `WorkerState.mayHaveBecome`: a worker that has been silent ever since another came may be that other, and does not back it.
The sibling: for four seconds the old name also counted as present, and so let the new one confirm itself in a new runner while the sound worker was away. Only workers heard since it joined count for that now.

**Test.** `SickWorkersTest.aSickWorkerUnderANewNameIsNotItsOwnSecondWitness`. All four cases fail without the fix. The finder's script passes.

**Cost.** A sound worker that dies before a second has joined is no witness, so one more trial is run.
