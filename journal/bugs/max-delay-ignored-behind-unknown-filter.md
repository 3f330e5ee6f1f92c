# Late rows passed behind `filter: unknown`

Status: fixed.

**Found by** a model, trying right jobs and their twins. Rows were held for 20 minutes under `max-delay: 1m`.

**Cause.** A record that need not come had no deadline, even once it had come.

**Fix.** Behind such a filter the job chooses whether a record comes, but not when. If a row fits several records, it is still not timed, since it may be the later one's.

**Dropped.** Timing every optional record would fail a row that a replay writes again, and a join's pair that came at an unknown moment.

**Test.** `HeldRowsTest.aRowThatAnUnknownFilterLetsThroughIsDueLikeAnyOther`.
