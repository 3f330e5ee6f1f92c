# A `WHERE` after a `HOP` gave a query wrong rows, or never ended

Status: fixed in 0.6.0.

**Found.** By a model, when its test of [which rows are due](model-passes-silent-job.md) hung. That put a filter on a `HOP`, as a user's query may.

**Cause.** Calcite's enumerator for `HOP` hands out its next row each time that it is asked for the current one. A filter asks once to test a row, and again to pass it on.
So rows were dropped and repeated, and a right job was held to those. With three windows to an event it looped. A `HOP` whose slide is its size hid it, and the one
`HOP` that had been compared with Flink has no filter.

**Fix.** `Hops` puts a sort after every `HOP`, which asks for each row once. `TUMBLE` has no such state.

**Test.** `ClosedWindowsTest.aFilterAfterAHopLeavesWhatOneBeforeItDoes`.

**Cost.** A `HOP`'s rows are held on the heap all at once.
