# An alarm now and then names no event

Status: fixed.

**Found by** `WorkerIT.twoRunnersTracesAreCompared`, which failed in two of four runs. No release had it. Its alarm had both digests, and not the first event that differs.

**A wrong guess.** The seed's inquest seemed to end its recheck too soon. Changing that mended nothing, and was undone. Twelve clusters with debug logs then showed
the failure three times, and each of those had a sixth execution of the seed.

**Cause.** A finding now waits for a second witness. The recheck that had located the event could have another kind of finding than the saved one, and was withheld.
The execution that then served as its witness was saved, and had no event.

**What fell short.** At first the worker sent that event again with each later disagreement of the seed, and 3 of 12 still failed: a witness's lease has no digests to disagree with.
Then it sent it with each later result. That served the test's one runner. But only the slot that had located the event knew it, and a witness is another machine wherever there is one.
The slot also forgot it when a second commit diverged.

**Fix.** The leader withholds the result, so it keeps the event (`WithheldDifferences`), and saves it with the seed's next believed result. The worker's copy is gone.

**Cost.** The leader holds up to 1,000 such texts in memory. If it is deposed between the two results, the alarm may have only its digests.

**Test.** `AlarmsEventTest` forces the case, with a witness on another worker. It fails without the fix.

**On the real system,** the leaking job of `WorkerIT` then ran 30 times, with one runner or two. All failed, and all 29 alarms named their event.
[One run had no alarm](differing-failures-raise-no-alarm.md), since its recheck agreed. The job leaks its process id modulo 2,000, so two runners can agree by chance, but that was not shown. The 18 last runs had that run's seed, and it did not recur.
