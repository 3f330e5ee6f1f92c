# Five flaky workers got a right job's seed saved as inconclusive

Status: fixed in 0.6.0.

It was a suspect from [the design](../scheduling-and-blame.md), and a model showed it on the simulated fleet, with the real scheduler: five to nine quick workers that crash on the same seeds, beside 1 to 40 slow sound ones. The right job was inconclusive for good in all five fleets. It was not run with real workers.

**Cause.** Any five workers that had concluded other trials of the commit were believed, whatever their record, and whoever had not been asked. Flaky machines fail fast, so they are the first five.

**Fix.** It takes ten, of which none has been contradicted in its last 1,000 trials. Fewer are believed only once every worker that has concluded a trial of the commit has tried, and hardly any is away. So in a fleet of up to ten, one sound worker is enough.

**Test.** `SickWorkersTest.manyFlakyWorkersThatFailOnTheSameSeedsSaveNothing` and `aDozenFlakyWorkersSaveNothingOnceTheyWereContradicted`. The first fails with five, and the second if the record is ignored.
`SchedulerTest` required that exactly five of eight workers try a seed that hangs, which is this bug: the leader cannot tell that from five flaky ones. It now requires exactly 8 of 8, 10 of 12 and 10 of 30.

**Cost.** A run's first inconclusive seed is tried up to ten times, not five; the last eight at once. In a fleet with fewer than ten present and over a tenth away, that seed waits, and after five minutes the run ends without it.

**The limit.** Ten workers with a clean record that all fail on one seed are still believed. Only asking every worker would rule that out, at a time-out on each of them for every commit that loops.
