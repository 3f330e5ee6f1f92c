# A finding is confirmed before it is saved

**Problem.** A seed has one verdict for good, and a saved failure reaches every label of its content. One worker's word was enough for that. With the simulation's check made strict,
253 of the 3,000 histories from seed 500 broke a promise, and each of the ten that were printed had saved a finding against a right job.

| Option | Why not, or why |
|---|---|
| Withdraw a failure that its recheck contradicts | A seed would have two verdicts, and a gate would turn from red to green |
| As for exceptions: the second execution counts | My first plan. But then one wrong pass erases a right failure, which is worse than the bug |
| Any two findings of one kind | Two flaky machines, or one leak on two warm runners, would do |
| **Two executions of one seed with equal digests, be they failures or passes** | Chosen. `Testimony` has the rule |

A witness runs in a JVM that has run no other trial, so a leak does not outvote the truth. [A warm one follows](bugs/leaks-failure-raises-no-alarm.md) if that passes. Once a kind of finding is confirmed, the job is wrong, and its other seeds need no witness.
The leader does all this before the log, so replicas apply what they always did. A new leader begins the count again.

**Who is the second witness.** Another machine, if there is one. Otherwise the worker's own new runner, unless a worker that has never wavered says something else.
For an absent worker it waits a minute. Waiting as for an exception would turn every failure inconclusive for an hour after a fleet shrank to one.

**A job that does not replay** never gives two equal executions. If it fails four times, and on every worker that tried, the failure is saved and its recheck raises the alarm.
So it is [if its passes differ too](bugs/erratic-jobs-run-is-abandoned.md). Otherwise each worker gets seven tries, and the run ends inconclusive and says why.

**Older clients.** A result asks for this with `provisional`. Workers of 0.7.0, and programs that report without a lease, are believed as before: they could never end a run otherwise.

**What failed.** The simulation found two mistakes of mine. A worker that was asked to repeat a finding used that leave to confirm its own exception (seed 2000000054).
And a worker's one retry was kept for a seed that it could no longer try, so the run neither went on nor ended (seeds 849 and 3011).

**Cost.** The first failure of each kind is saved one cold trial later. The failures that came meanwhile, about one a slot, run again.
With two workers that steadily disagree, the run is inconclusive. A job that fails once, and then passes twice with equal digests, now passes, and only the leader's log can tell of it.
