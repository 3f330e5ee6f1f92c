# A source that started from "this hour" or "today" passed

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. It passed 100 of 100 trials, though a restart across the hour skips events.

**Cause.** A round time was taken for a fixed date, since `main`'s clock was close to dates that jobs name.

**Fix.** `main` runs in the first second of Monday, 1 September 2003. No job names a date near it, so any such time stems from the clock. For a job that has one,
`LookBacks` builds the job again at earlier clocks, and finds by bisection the moment at which that time has just moved on. A restart is taken to come then.

**A first fix** chose that Monday and no more. It failed a job that rounds in UTC to an hour, a day, an ISO week or a month. Midnight in another zone was only
inconclusive, as was a right job that starts from a whole hour some hours ago. "Since Sunday", "this year" and an initializer that rounds by itself still passed.

**Test.** `StartingOffsetsIT`: the cases `this-hour`, `today` and `yesterday`, `aRoundedTimeIsAsRecentAsItCanEverBe` and `soItIsIfMainRunsOnlyAtTheLateClock`.

**What else.** If two versions of a job start one topic from different times, both are held to the more recent.

**Cost.** Such a job's `main` runs two to about 25 more times, in each runner, for each zone and locale. Other jobs pay nothing.
