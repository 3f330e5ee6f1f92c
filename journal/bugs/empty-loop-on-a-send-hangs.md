# An empty loop that waited for a send never ended

Status: fixed.

**Found** by reading the code. A sink that waits with `while (pending.get() > 0) {}` spun until the watchdog ended its trial.

**Cause.** A trial has one thread, which [delivered records only in a call that waits](own-producer-busy-wait-hangs.md).

**Fix.** In the job's own code, a loop that writes nothing and calls only readers such as `get` and `isEmpty` gets a wait in each turn. Counting the turns of every loop would catch more, and slow all of them.

**Cost.** None for other loops. One that calls the job's own getter, or counts its turns, is still ended by the watchdog.

**Test.** `OutagesIT.aKillLosesARecordOnlyIfNothingHasWaitedForItsReceipt`, with `loops`.
