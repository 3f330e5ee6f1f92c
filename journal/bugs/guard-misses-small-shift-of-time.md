# The guard missed a shift back in time that left some records ahead

Status: fixed.

**Found** while [mending the guard's trust in its inputs](guard-misses-topic-of-hybrid-source.md). A release that moved some timestamps back, or all of them a little, lost those behind the restored watermark.
Plain Flink keeps them until its sources send a watermark.

**Cause.** The guard compared what the job reads, and not how it stamps that. And one record ahead of the watermark ended its doubt for good.

**Fix.** No rule on the records alone can do it: a record that was moved back looks just like a too-late one. So the timestamp assigner is now part of the inputs. `Stamps` takes a digest of its instructions, of the job's methods
that it calls, and of the values that it holds. After a change the guard restores nothing. An assigner that cannot be read counts as changed in each deployment.

**A wrong guess.** A record that was ahead at first cancelled only one that was behind. The corpus then failed a right job: an idle partition's backlog refuted a sound watermark. So one record ahead still ends the doubt.

| Option | Why not |
|---|---|
| Distrust every deployment | Each would reopen windows, which is what the guard is for |
| A digest of the serialized strategy | It has a lambda's name, which changes with unrelated edits, and not its code |
| A digest of the assigner's class | For a lambda that is the whole job |
| Distrust a watermark that the sources' first one does not reach | An unchanged source often begins lower, after one disordered record |

**Cost.** A release that rewrites its assigner to the same effect can reopen windows once, as in plain Flink, and a trial of that upgrade can say so. A getter in place of a field, or another bound on disorder, is no change.
Savepoints of 0.6.0 and 0.7.0 have no digest, and are trusted without. [A shift outside the assigner can still be missed](guard-misses-shift-outside-the-assigner.md).

**Tests.** `InputsTest` compares 14 assigners pairwise, in the source and after it. `FirstRecordsTest`.
