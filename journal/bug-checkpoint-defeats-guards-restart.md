# The guard's restart does not bring back old events that came before a checkpoint

Status: open.

**Found by** a model, testing the guard on real Flink. A deployment read 50 old events, and its guard had not been reset. With a checkpoint after the first 20, it restarted from there and counted 30.
With a checkpoint and an unrelated failover after the first, it dropped all, however many followed.

**What is mended.** The second case. A checkpoint saved the unconfirmed watermark as the new deployment's own, which ended the doubt. It now stays the earlier deployment's until a record or the sources' watermark bears it out.

**Why it is open.** Up to 32 records for each subtask and attempt are dropped as stragglers before the guard decides, and a checkpoint makes that final. They are logged and counted. Reset the guard when a job is to read old events.

| Option | Why not |
|---|---|
| Give the watermark up at such a checkpoint | One straggler on a quiet subtask would reopen its window, which is what the guard is for |
| Fail checkpoints while in doubt | A quiet job would commit nothing |
| Keep those records in the guard's state, and send them again | Not tried. It would double them in late outputs and in readers that took them, and put the job's types into the guard's state |

**Tests.** `SideBySideIT` has both cases. The first is expected to fail.
