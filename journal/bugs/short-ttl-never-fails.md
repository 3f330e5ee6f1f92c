# A time to live below the longest outage was never a failure

Status: fixed in 0.6.0.

**Found.** By a model, among [the jobs that were written blind](../jobs-written-blind.md). Its job was inconclusive in 17 of 64 trials, and never failed. That job was not
kept. A new one keeps each minute's sum in state that lives for five minutes. Of 24 trials, 22 failed under a model, and one under `compare`.

**Cause.** Before it blames the faults, a comparison runs the job without them, and gives it each record when the run with faults read it. An outage of ten minutes
so becomes a silence of ten minutes. The state ran out in that too, the same rows were lost, and the job was excused.

**A wrong guess.** The reason said that a source had gone idle, so lateness was thought to be judged too coarsely. The source had gone idle in that same silence.

**Fix.** In that one probe, no state runs out. It still shows whether the order of arrival or a processing-time timer explains the difference. A job whose rows depend on
expiry even without faults differs in it, and stays inconclusive. Of those 24 trials 17 now fail, five pass and two are inconclusive.

**Test.** `JobClocksIT.underCompareSuchATimeToLiveFailsToo`. `aTimeToLiveBelowTheLongestOutageLosesRows` holds the failures under a model and a query.

**Cost.** None.
