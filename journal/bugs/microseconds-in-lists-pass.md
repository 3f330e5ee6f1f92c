# A job that drops the microseconds of the times in a list passes

Status: fixed in 0.6.0.

**Found by** a model, mending [the cut of a single time](dropped-microseconds-pass.md). A Flink job that cuts each item of an array of
`timestamp-micros` passed `SELECT *`. So did one that cuts the times in a map, a wide union or a `repeated` field.

**Cause.** An opaque field is filled with samples, whose times were whole milliseconds in both executions.

**Fix.** In the second execution the samples' times get the same digits as single times, and nothing else in a sample changes. `CutItems` looks
at each time inside a row's copies. It need not trace one through aliases, versions and formats: `SampleTimes` gives milliseconds, microseconds and
nanoseconds 100 whole milliseconds each, so a value tells how many digits it was written with. The row's schema tells how many it has room for.
Ignored parts, and a list that a model says nothing of, are passed over.

**What failed.** Digits in the first execution were dropped on paper, since they would fail right jobs that copy such a list into JSON or into
milliseconds. So was a lookup among the samples, which cannot tell two units apart if they share their values. The first judge
[passed times that were moved](list-time-wrong-digits-pass.md), and [a part of a map could not be ignored](map-item-cannot-be-ignored.md).

**Test.** `CopiedFieldsIT` has a Flink job that cuts the times in an array, a map, a union and a repeated message under a query, and in an array
under a model and under `stages`. It passes where the input or the output has milliseconds. `PartnerCopiesIT` cuts those of a partner's list.

**Cost.** A trial of a job that copies such a list takes two executions. A job that cuts on purpose must say so, even if its model cuts too.
JSON and tables are held to milliseconds, as for a single time.
