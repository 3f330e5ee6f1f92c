# A job that orders microseconds by their milliseconds passes

Status: fixed in 0.7.0.

**Found.** By a model, writing a job as a team would.

**How it showed.** A contract says `lastAt: max(at)` of a `timestamp-micros`. The job compares whole milliseconds, and so keeps the first of two events within one. It passed.

**Cause.** Every time of a trial had the same digits below a millisecond, and a contract computes with whole milliseconds. So a copy was held to having such digits, but not to having those of the right event.

**Fix.** In one seed of eight each event has digits of its own, and a copy must have those of an event in its millisecond. The other seeds keep equal digits, under which a right job cannot differ from its contract at a boundary.
If a column holds one of two times that share a key and a millisecond, the job runs again without faults, on the events of such keys, up to about 10,000 (`Ties`). The contract then sees each pair a whole millisecond apart, in its true order (`Untied`).
The job fails if it writes only one of the two, in a row for which the contract has the other (`TieOrder`). A moved time may cross a boundary, so that must show both when the later time moves on and when the earlier one moves back.

| Option | Why not |
|---|---|
| A hidden slot of digits beside each time | It was the plan. It needs a change to each of the window's formulas, the stages' and Calcite's generated code, and a model's `Math.max` of two longs cannot carry it at all |
| Contracts in microseconds | Every model and every formula that computes with a time would change its meaning |
| Count how often the job takes the later of two | Filters and late events take one of a pair away, so it is a statistic and no finding |
| Move the times in the trial's own execution | `max(at) - min(at)` is then off by one for a right job |

Two first tries failed. Most pairs lie on a window's last millisecond, where moving one on changes its window, so no time now moves across a round one.
And the window's judge reused the source's events, saw no pair apart, and so always asked for the later time: the two moves must differ for every pair.

None of the table's options was built. **`CutTimes` stays**, since no contract predicts the digits themselves.

**What is allowed.** Flink's event time is whole milliseconds, so a choice by it may go either way: an as-of join, a query's row that is ranked by the event time, and a model's choice of a whole event, which shows in its other fields.
A model is held only to the time that it picks. The order is not tested if no output copies the time.

**Tests.** `FineTimesIT.theLatestOfTwoTimesWithinAMillisecondIsOwed` has the right and the wrong job under `window`, `stages`, a query and a model. `aCopyHasTheDigitsOfItsOwnEvent` was the expected failure.
