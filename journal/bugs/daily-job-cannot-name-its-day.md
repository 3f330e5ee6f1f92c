# A daily job could not name its day in JSON

Status: fixed in 0.6.0.

**Found by** a model, testing the [fix for Avro's `date`](date-column-fails-daily-job.md). A job wrote `2026-01-31`. The formula
`window.start as 'yyyy-MM-dd'` was refused, and every other one failed the job.

**Cause.** A pattern had to parse back to an instant, and one with no hour does not.

**Fix.** A date alone stands for the start of its day, in rows and in records. It names a window only if the windows are whole days.

The obvious fix, an hour that defaults to 0, was not taken: it would clash with the hour of `hh a`. Falling back to the date has a trap
too, since `yyyy-MM-dd hh:mm` also gives only a date. So a pattern must spell the first and the last moment of its step alike.

**Test.** `CoarseTimesTest`: `aDateInTextNamesTheWindowOfItsDay` and `aRecordMayHoldADateAsText` failed before the fix, and
`aPatternThatLosesPartOfWhatItWritesIsNoDate` without that last rule.

**Cost and limits.** The day is UTC's. Windows with an offset still cannot be named by a date, nor months by `yyyy-MM`; both are refused.
A JDBC `date` column was not run.
