# Under `stages`, a table kept each session beside the one that merged it, and passed

Status: fixed in 0.6.0.

Found by a model, looking for siblings of [the same bug under `window`](merged-sessions-stay-in-table.md).

**How it showed.** The job that had come to fail under `window` passed when its session window was a stage, and its output had `guarantee: upsert` and
`key: [card, opened, closed]`. Its table counted the events of each part twice.

**Cause.** `UpsertOrder` went by the output's `key` alone, and a merged session has another key than its parts. It also took no tombstone.

**Fix.** `StageSessions` gives `StandingSessions` each row's session, from the record that explains it in the surviving or a rolled-back history,
and says which sessions were merged. Deletes are allowed in such an output. It holds for a keyed session window that does not purge, and for plain
stages and joins with one partner after it. A row whose history can only be guessed is not held to it.

**Under `model`** the model is the requirement. One that deletes the parts fails the job that keeps them, but the mended JDBC job could not pass, since its
deletes were not simulated. Now they are. A model that keeps the parts asks for that table, and nothing tells a trial that its rows are sessions.
The same goes for `compare`: the parts stay without faults too, so both runs agree.

**Tests.** `MergedSessionsOfStagesTest`, whose first case had shown the pass, and `MergedSessionsOfAModelTest`. By hand on Flink, with faults: the JDBC job
that keeps its parts fails 2 of 2 trials under either contract. Under `stages` its `MERGE` twin passes 16 of 16, and a Kafka twin 24 of 24. With no lateness, the plain
upsert fails 5 of 12, on seeds that fail under `window` too. Under `model` the Kafka twin passes 12 of 12, and the `MERGE` twin 40 of 40.

**What failed.** Once deletes ran under `model`, the right `MERGE` job failed 2 of 16 trials. A history had deleted a row that an earlier, rolled-back one
had left, and was then rolled back itself. The model, run on that history alone, gives no such delete. Such a clean-up is now not asked of it.
And a window stage with formulas may emit only one record for each firing, so the Kafka twin makes its tombstones in a later function.

Parts still stayed and passed after an interval join, a union or a model stage, with `purges`, or with no stage `key`: see [that bug](merged-sessions-stay-after-other-stages.md).

**Cost.** A few entries in memory for each firing of such a window. No format changed.
