# A small recorded table cut six hours of generated events to 20 seconds

Status: fixed.

Found by a model, testing recorded inputs and chains. With 20 recorded cards beside generated payments, a script that sums by the day in place of the hour passed every trial.

**Cause.** Any log made the whole trial a log's. It replaced the span, turned the aiming at boundaries and the longer spans off, and excused nearly every target.

**Fix.** A spec now either follows a log, or has generated traffic with logs as side inputs (`Spec.followsALog`). A table with no event time is a side input even if it is named first.
Generated traffic keeps its span and its keys, is run over longer spans for its timers, and owes its targets. Beside a log that is the traffic, a generated input keeps a span that the spec states, and owes its own boundaries and deletes.

**Dropped.** Always taking the longer of the two spans. A table that was dumped with a year of stamps then thins the generated events out until no window has two.
So beyond four spans the trial starts later, and the older records are in their topic by then. Always keeping the default span fails too: rules that are generated beside ten minutes of recorded trades would mostly come after them.

**Cost.** A spec with a recorded side input can now be inconclusive where its generated twin is. [Boundaries behind a log](nothing-is-aimed-behind-a-log.md) have their own page.

**Test.** `ArrivalsTest.aRecordedTableLeavesGeneratedEventsTheirSpan` and `aGeneratedInputOwesItsBoundariesBesideALog`, and `UnreachedTest`.
