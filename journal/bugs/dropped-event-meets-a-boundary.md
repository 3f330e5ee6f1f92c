# A query's boundary counted as met by an event that the query drops

Status: fixed.

Found by a model, reviewing the code. A query kept each key's newest row, and then those with `qty > 77777`. With `>=` it gave the same rows, and the boundary counted as met.

**Cause.** The sketch let every row pass a filter on a rank, so any event was aimed.

**Fix.** `Survivors` draws "the first or last row of each key" as a window over all time, so the aiming takes that row. Having the query itself confirm the boundary would only have made right jobs inconclusive.

**Cost.** Aiming at 200,000 events took about a second for each seed, where it took 20 ms, on a busy machine. Three such seeds of six met their boundary, so a run of one may be inconclusive.
A query that also has a window, an as-of join or a top-N of several rows is sketched as before.

**Test.** `ConditionsTest`.
