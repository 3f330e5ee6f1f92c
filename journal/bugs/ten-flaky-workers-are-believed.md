# Ten flaky workers can make a right seed inconclusive for good

Status: open.

It is what is left of [five flaky workers](five-flaky-workers-believed.md). A model showed it on the simulated fleet: ten quick workers with clean records stop on one seed, beside a slow sound one.

**Cause.** Ten such witnesses are believed. To the leader they look just like a seed that hangs.

**Why it is open.** Only asking every worker would part the two, at a time-out on each of them for every commit that loops, and `SchedulerTest` forbids that. A saved verdict cannot be taken back. Witnesses that are drawn at random would make it rarer, since flaky ones come first only by failing fast. That was not tried.

The run is inconclusive, and never passes or fails wrongly. A new label tries the content anew.

**Test.** `SickWorkersTest.tenFlakyWorkersWithCleanRecordsAreBelieved`.
