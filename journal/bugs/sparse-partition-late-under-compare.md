# Under `compare` and a query, a sparse partition made events late

Status: fixed in 0.6.0.

**Found.** By a model, running 1,000 trials of 500 events of a right job under each contract. Under a query 17 were inconclusive, and under `compare` 12 and 14.

**Cause.** A comparison promises that nothing is late. But the lightest of four uneven partitions got an event every 133 seconds, and the job's idleness is two
minutes. The partition went idle, the watermark went on, and its next event was behind it. Many partitions with a short timeout do the same at any size.

**Fix.** For a comparison, `Lanes.keepAllAwake` empties the lightest partitions until no gap is long enough for that, even with a pause.

**Test.** `SparseComparisonTest`. The long runs are in [the record of time's checks](../suspects-time.md).

**What else.** Sending each record sooner would not do: once a source is idle, any delay on its channel makes its next event late. An input so sparse that even one
partition goes idle can still be late beside a second input, and that trial is inconclusive.

**Cost.** Such trials use fewer partitions, and so fewer keys. Their traces change.
