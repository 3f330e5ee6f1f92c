# A guarded job failed when an unaligned checkpoint saves records after the trial's end of time

Status: fixed in 0.6.0.

**Found by** a model, testing this release's changes to the guard. No release had it. It struck 1 seed of 60, and two examples at spans of days.

**How it shows.** The job has unaligned checkpoints, and an assigner with idleness after a `rebalance`. The input ends while records wait for an idle assigner, so the window gets the maximum watermark. A checkpoint saves those records, and the job restores from it. The right job then fails with `wrong-total`.

**Cause.** The guard does not restore the maximum watermark, and counts the records. The oracle keeps that watermark as the restored task's floor, and takes them for too late.

**Fix.** A reader of an input with idleness ends only once all partitions are read. With unaligned checkpoints it also waits, for up to 20 minutes, until the channels are empty.

**What failed.** The wait for the channels alone changed nothing, since only readers with idleness of their own waited, and this job's is in its assigners. The contract's idleness alone left 9 failures in 600 trials. With both, 1,500 of 1,500 pass.

**Test.** `EndOfInputIT`. Its seeds failed in those runs, or in the find.

**Left.** The oracle still holds a restored task to a watermark that the guard may rightly give up, as after an upgrade that adds a source. Such a trial can fail with `window-reopened`, which is what would happen in production.

The same happened with the record in keyed state, until [the end of a trial was aligned](../the-end-of-a-trial.md) in 0.9.0.
