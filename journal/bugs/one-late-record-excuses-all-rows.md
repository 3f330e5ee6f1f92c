# One late record in a recording excused every row under a query

Status: fixed.

**Found by** a model, reading what earlier fixes had left. A script that lost whole windows was inconclusive, because another window had a late record.

**Cause.** Any late record excused any difference.

**Fix.** The query runs again without the late records, and only the rows that change are excused. Two such records may cancel, so it also runs without halves of them, which part every two. If the job met a late event that the log does not explain, all is excused as before.

**Cost.** Only if rows differ: mostly one more run of the query, and for a wrong job two for each doubling of the late records. A job that neither counts nor drops a late record, but puts it into other rows, now fails.

**Test.** `LogsIT.aQueryDoesNotFailAJobThatDropsALateRecordAfterARestore`.
