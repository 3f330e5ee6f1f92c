# A right job that added events up before its window failed with `lost`

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. A keyed function summed each ten seconds in map state, and a window summed those. It failed 12 of 12 trials under `window`, and under `stages`.

**Cause.** The host takes a timer's row for the record that last wrote the state. So the others seemed never to arrive, and nothing raised a doubt.

**What failed first.** The first fix made such a job inconclusive, and said that it could not pass, since its events never meet the window's watermark. But they do, when their sum does. SQL's two-phase window was already judged so.

**Fix.** A job that loses events has the totals of the rest, and one that adds them up has not. So if events never arrived *and* a total is wrong, or lineage was lost, and a keyed function has emitted from a timer, the trial begins again.
A value in that function's state now stands for all the records that changed it, and a row for the value that was read for it. All of them arrive at the window with that row. The oracle is unchanged.

A pass needs no trust in that reading: each event arrived once, took its route, and is in a right total. A failure stands only if nothing was guessed, and no record seems left out of a wrong total. Otherwise the function is followed by values, as before.

A sum that is sent again brings only its new records. My first attempt sent them all, and then a window that takes the newest sum looked like one that counts it twice. Now the totals tell.
It also failed a job that makes new watermarks of its sums, by the rule for events. The contract has no rule for those, so such a finding leaves the trial inconclusive.

**Test.** `SumsBeforeTheWindowIT`, with late events and faults under both contracts. Seven right ways to keep the sums pass, and five mistakes fail. With the fix taken out, 16 of those 17 rows fail; in the other, a job that loses its changes failed already.
`UpdatesAndZombiesIT` has the first job, which fails with the first fix taken out. By hand, right jobs passed over 400 more small trials: also at-least-once, unaligned, under `values-only`, with sliding windows, on Flink 1.20 and with two such functions in a row. So did two of 2,000,000 events.

**What no trial can decide.** A function that adds up in a plain field or operator state, or keeps several sums in one value, does not show which events a row holds. These contracts give each event its route by the watermark that it met,
so two jobs with the same rows can be one right and one wrong. That job is inconclusive, and the reason names the function. The manual sends it to a `query`, under which nothing is late. Of those three ways only the last was run.

**Cost.** Such a job's trial is executed twice, and keeps 16 bytes for each record that is added. A keyed function that holds records out of sight and has a timer costs one execution more than it did.
