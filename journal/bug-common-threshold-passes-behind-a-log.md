# A wrong threshold passes behind a log if ordinary generated events meet it

Status: open.

Found by a model, trying [its fix](bug-nothing-is-aimed-behind-a-log.md). The writer's amounts begin at 100, and the reader has `cents >= 5` for `cents > 5`. The run passes, and says that the values are `NOT PROVED`.
So did one trial of a join of five hours for six, on five minutes of records. Its cause was not found.

**Cause.** The job fails on generated events with or without the aiming. So does a right job that relies on more than its contract says, and nothing tells the two apart.

**What would mend it.** A control whose events keep away from the boundary, or have only the values that the log has.

**Test.** `RecordedBugsIT.aJobThatFailsOnOrdinaryGeneratedEventsProvesNoValues`, which is expected to fail.
