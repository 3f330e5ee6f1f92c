# Ties and resends decided a query's verdict

Status: fixed in 0.7.0.

A query was taken to have one answer, and any late record to excuse any difference. Both were too coarse. The cure for both is to ask the query again, and only once the rows differ.

## A late resend excused every mistake

**Found by** a model, using the release as a team would. With `resent: 2%`, three plain mistakes of a SQL job that deduplicates were inconclusive. A resend keeps its event time, so most are late.

| Option | |
|---|---|
| Resend only within the disorder | `resent-within: 10m` would never be put to the test |
| A resend never excuses | A window rightly drops a late resend that the query counts |
| Hold the job to the rows that are the same with all resends and with none | Unsound: a top-N can have one winner at both ends, and another between |
| **A resend excuses only if the query's rows change without resends** | Chosen |

A job with no deduplication, one that deduplicates by the wrong key, and one with `MAX` for `SUM` were each inconclusive in 8 of 8 trials. Each now fails 6 of 6, and the right job passes.

**Left.** A job whose own watermark is hastier than the contract's makes its first events late. That is still inconclusive, and the reason says to check `watermarks`.

## A tie failed a right job

**Found by** a model, testing the mended `ASOF JOIN` with the default edge cases. Of two rates with one key and time, Flink keeps the last, and Calcite the first. The usual deduplication, `ORDER BY ts DESC`, has the same trouble.

The query now runs again on its tables in reverse. A job that has either answer passes. One that misses only rows in which the two answers differ is inconclusive, and is told to break the ties. Any other fails, against the closer answer.

**What lost.** Making any query with two answers inconclusive, since no mistake of a deduplicating job would then fail. And making `ASOF JOIN` alone take the last: reversing it would then get a query wrong that also keeps the last by `ROW_NUMBER`.

**Left.** A tie between groups, as of two cards with one total, does not turn with the input, and still fails a job that breaks it otherwise.

**Tests.** `QueryIT.lateResendsExcuseNoJobWhoseQueryDropsThem` and `aTieThatTheQueryLeavesOpenExcusesOnlyItsOwnRows`.
