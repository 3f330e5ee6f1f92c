# A few endless seeds took every new worker of a small fleet

Status: fixed in 0.10.0.

It was left over from [the elastic fleet](elastic-fleet.md), and a model showed it on the simulated fleet. Two of 100 seeds outlasted every worker. Fleets of six and of forty ended the run, but one worker had saved 21 verdicts after half an hour, and two had saved 86.

**Cause.** A returned seed goes out first, and so does a copy of a late one. Each new worker got a long seed, after a few short ones at most. Those few verdicts began the wait for a dead end anew.

**Fix.** A seed that two leaving workers have cut short goes out last. So the other seeds are saved, and the run then ends as one whose trials all outlast their workers. To end it after so many cuts of one seed would also end right runs on spot machines.

**Cost.** Each such seed still holds a slot for two workers' lives, or more where they leave without a goodbye.

**Test.** `ElasticFleetTest.soDoesOneOfWhichOnlySomeTrialsDo`.
