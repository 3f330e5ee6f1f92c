# A job that drops the microseconds of a time passes

Status: fixed in 0.6.0.

**Found by** a model, reading the generator. A copy that cut a `timestamp-micros` to its milliseconds agreed with `SELECT *`, and so did
one of a `timestamp-nanos` or of Protobuf's `Timestamp`.

**Cause.** A true time is a whole number of milliseconds, so the finer digits of every record were zeros.

**Fix.** `CopiedTimes` and `SelectedTimes` find the output fields that copy a time, by formulas or by a query's plan. Under a model the
name decides. If such a field and its source both have room for more digits, a seed that has passed is executed again with .321432 ms
added to each such time, and `FineTimeJudge` asks only that the copies keep them. A value that lacks them is looked up among the events,
since a constant or an older producer's time rightly has none.

**Test.** `CopiedFieldsIT` has a Flink job that cuts all three types under a query, and microseconds under a model. It passes where it
writes a column of milliseconds. `PartnerCopiesIT` has one that windows by a `timestamp-micros` and cuts its partner's, under `window` and
`stages`. `CutTimesTest` has producers of three units, and `CopiedTimesTest` and `SelectedTimesTest` say what is a copy.

**What failed.** Digits in the first execution were dropped on paper, as noise and as a function of the milliseconds. A right job's
`Duration.between` or `isAfter` would then differ from the contract's, and so would its text in JSON. The first judge let the cut pass in 2
trials of 30. In the one that was looked at, times lay before 1970, where a division gives the next millisecond.

**Cost.** A trial of a job with such a copy takes two executions. The digests and the recording are the first's, so the cut shows only in
the finding. A job that cuts on purpose must say so, for which `assume.whole-milliseconds` is new. [The times inside a list](microseconds-in-lists-pass.md) were mended later.

**Tables.** A cut on the way to a `timestamptz` passed too. Its column states six digits, so the execution with digits now shows them to the judge, and `timestamptz(3)` allows the cut
(`FineTimesIT.aTablesColumnKeepsTheDigitsThatItHasRoomFor`). [Parquet and Iceberg](microseconds-in-lakes-pass.md) are still open.

**What no trial can decide.** In two cases one spec fits a right job and a wrong one that write the same bytes.

- *JSON.* No schema says how many digits a field has. `"seen": 1700000000123` is all that a reader of milliseconds can take, and a loss to one that wants more.
- *A model's field under another name.* A model gives whole milliseconds, and does not say where they are from. A session's `opened` is always some event's time, and a right job takes it from
  Flink's window, which has no finer digits. A `firstSeen` that should keep them has the very same values. Give such a field the input's name, or use formulas.
