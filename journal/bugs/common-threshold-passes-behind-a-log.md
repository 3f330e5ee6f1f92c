# A wrong threshold passed behind a log if ordinary generated events met it

Status: fixed.

Found by a model, trying [the fix before it](nothing-is-aimed-behind-a-log.md). The writer's amounts begin at 100, and the reader has `cents >= 5` for `cents > 5`. The run passed, with its values `NOT PROVED`.
Another model found that under a contract's model, a limit of 500,000 for 50,000 even passed as proved.

**Cause.** The job fails on generated events with or without the aiming. So does a right job that relies on more than its contract says, and nothing told the two apart.
A model's thresholds counted as missed when the twin was begun, and not when it was weighed.

**Fix.** If the unaimed control fails too, [a few more](text-format-behind-a-filter-is-undecided.md) have the numbers of one of the log's records in every event. If those pass, the numbers are to blame, and the trial is undecided and quotes the finding.
It does not fail, since the topic may never have such numbers. A job that needs a header or a text's format fails such a control too, and passes with no values proved.

The log's least and greatest values would not do as a range: records may lie on both sides of a threshold, and never on it.

**Left.** A wrong test of a text that only generated events have still passes, with no values proved. A right job that needs two numbers to agree is undecided until its contract or generator says so.

**Cost.** More small trials for each seed of a job that fails on generated events.

**Test.** `RecordedBugsIT.aJobThatFailsOnValuesWhichOnlyGeneratedEventsHaveIsUndecided`.
