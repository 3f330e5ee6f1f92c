# Rows that came only at the end passed under a model or a query

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. A timer was set 16 hours ahead, not a minute. Every row came with the final watermark, and was right.

**Cause.** Those contracts compared rows as sets, after the end.

**Fix.** The store notes which rows were written before the input began to end. `DueMarks` picks a checkpoint of the first half that the clock and event time have
long left behind. What the contract gave by then must be among those rows, or the trial fails with `stalled-result`.

| Contract | What is due |
|---|---|
| `model` | The rows of the arrivals up to that checkpoint |
| `stages` | Each record that a stage had been given or had made by then |
| A query whose every row is of one `TUMBLE` or `HOP` window | The rows of the windows that had closed |

A first fix did that only for `model`, and left the others inconclusive. Only a model says how soon a row comes, and a right sink may keep a batch for long.
So the other rows count as overdue only if the job sets an event-time timer further ahead than a trial is long.

One sibling passed outright under `compare` and a query: a watermark that moves, but five hours behind the contract's. Flink's windows were then taken for longer
than the trial. That is now `bad-watermark`, and has [a page of its own](lagging-watermark-passes-query.md).

**Where no trial can decide.** Under `compare`, a query of another shape, or an `unchecked` stage, nothing says when a row is due. The very same jar is right if the
wait is meant, as in "remind after 16 hours", and its spec is the same too. So are all its trials. That run is inconclusive, and names the cure: with a span of
two days the job passes, and under a contract that gives the time it fails. Some queries of other shapes, such as a join of two windows, do imply a time, and [were read for it later](silent-job-under-nested-query.md).

**Test.** In `NeverWritesIT`: `aTimerThatIsHoursLaterThanTheModelsFails` and the three after it, `aComparisonCannotTellSuchAWaitFromOneThatIsMeant` and
`aWatermarkThatIsHoursBehindTheContractsFails`. `ClosedWindowsTest` has the shapes of query.

**What else.** A timer that was late by less than about half the span [still passed under a model](late-timer-passes-model.md). Under the other contracts it may be late by less than the span. The run on
real Flink was the finder's, and was not repeated.

**Cost.** A passing trial runs the model half again as long, and the query of a job with such a timer twice. A job that is meant to hold a window's rows for longer
than the span fails until the span is raised.
