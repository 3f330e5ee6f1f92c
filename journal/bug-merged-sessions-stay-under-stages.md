# Under `stages`, a table keeps each session beside the one that merged it, and passes

Status: open.

Found by a model, looking for siblings of [the same bug under `window`](bug-merged-sessions-stay-in-table.md).

**How it shows.** The job that now fails under `window` passes when its session window is a stage, and its output has `guarantee: upsert` and
`key: [card, opened, closed]`. Its table counts the events of each part twice.

**Cause.** `UpsertOrder` goes by the output's `key` alone, and a merged session has another key than its parts. By reading, it also takes no tombstone, so
the job that deletes the parts could not pass.

**What was tried.** The bug was reproduced on Flink, but no fix was written. `StandingSessions` asks the model of `window`, and so does not carry over. A
record's `Total` already names the sessions that it `replaces`, which is what a fix needs. The two halves must come together: the check, and deletes.

**Test.** `MergedSessionsOfStagesTest`, which is expected to fail.
