# Under a query that joins or cascades windows, a job that writes hours late was only inconclusive

Status: fixed in 0.6.0.

**Found.** By a model, while it mended [rows that came only at the end](model-passes-silent-job.md). The job did not pass, but it should have failed, since such a query does say when a row is due.

**Cause.** `ClosedWindows` knew a query only if its every row was of one `TUMBLE` or `HOP` window.

**Fix.** It now follows, for each column that holds a window's start or end, how long after that time the row is final. So it knows windows over the rows of others, inner joins
of windows, and those outer joins, subqueries and set operations that keep to one window. Only the outermost windows are cut off, or a partial total would be taken for due.

**Test.** `ClosedWindowsTest` holds eleven such shapes to the whole query's rows, and seven near misses to being never due. `LateRowsIT.rowsThatWaitForHoursFailUnderAQueryOfSeveralWindows` has a join and a cascade.

**What else.** A query that joins a window to plain events, or has no window, still says no time. A job whose rows all wait is inconclusive under it.

**Cost.** None in a trial whose job sets no timer beyond the span.
