# The guard's restart did not bring back old events that came before a checkpoint

Status: fixed.

**Found by** a model, testing the guard on real Flink. A deployment read 50 old events, and its guard had not been reset. With a checkpoint after the first 20, it restarted from there and counted 30.
With a checkpoint and an unrelated failover after the first, it dropped all, however many followed.

**Cause.** Up to 32 records were dropped as stragglers before the guard decided, and a checkpoint made that final. It also saved the unconfirmed watermark as the new deployment's own.

**Fix.** The watermark stays the earlier deployment's until a record or the sources' watermark bears it out. Until then, a record that it would drop waits in the guard, with those after it, and is part of each snapshot.
If the watermark holds, they meet it as they would have. If it is refuted, they are sent first after the restart.

| Option | Why not |
|---|---|
| Give the watermark up at such a checkpoint | One straggler on a quiet subtask would reopen its window, which is what the guard is for |
| Fail checkpoints while in doubt | A quiet job would commit nothing |
| Send the records at once, and copies after a restart | They would come twice in late outputs, and in readers that took them |

**What went wrong.** A trial took a released record for the one that had released it, and the corpus found `late-misrouted` in three seeds. The guard now keeps a mark with each, which only a trial sets.

**Cost.** In a deployment with no other traffic, a straggler reaches its late output only when traffic resumes. A savepoint that is taken just then holds records of the job's type, and a release that cannot read them is refused.

**Tests.** `SideBySideIT` has both cases, and a savepoint with a rescale in between.
