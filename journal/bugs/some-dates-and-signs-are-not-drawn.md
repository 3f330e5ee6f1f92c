# A wrong date for the event time, or a lost ABS of a total, passes

Status: fixed.

**Found by** a model, trying the siblings of [a date's limit](date-limit-never-met.md) and of [a lost `ABS`](dropped-abs-passes.md).

**How it shows.** The query has `CAST(ts AS DATE) >= DATE '2011-03-01'` on the event time, and `>` gives the same rows. So does `SUM(v)` for `ABS(SUM(v))`, if nobody describes `v`. Neither is listed.
Nor is a wrong lower end of `v BETWEEN 0 AND 500` noticed, or a wrong date limit in a contract with `TIMESTAMPDIFF`: drawing those values kept right scripts from passing, by [negative counts](bucket-from-zero-draws-negative-counts.md) and by [overflow](drawn-dates-overflow-a-sum.md).

**Cause.** Event times follow the trial's calendar, which no query moves. Only a few amounts are ever negative, and only where a query tests a field's own sign.

**Why it stayed open in 0.8.0.** Single events cannot be given such a time, since they would move the watermark. The whole trial would have to start there. A total needs a key whose amounts are mostly negative.
By the code, a date outside 1980 to 2049 is not drawn either, nor one for a `DATE` in Avro, which is a number.

**Fix.** That mistake is one of [the contract's mutants](../mutants-measure-values.md), and each run plays a scene that shows it.

**Test.** `QueryMutantsTest.aSceneShowsTheMistake`, `MutantsAsJobsIT`.
