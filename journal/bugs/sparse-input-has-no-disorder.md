# A job that kept the last row to arrive passed a query for the newest

Status: fixed in 0.7.0.

**Found.** By a model, writing SQL scripts as a team would.

**How it showed.** The job deduplicated by `PROCTIME()`, and its query by event time. Twelve trials of 4,000 events passed. With 20,000 events it failed.

**Cause.** Each event is delayed by up to the disorder, here 5 s. But 4,000 events in four partitions over two hours lie 7 s apart, so none overtook another. Under a query nothing is late, and a key keeps to its partition.
We first guessed that only keys' last events were never out of order. A replay at 20,000 events showed that they are.

**Fix.** The edge `crossed-pairs` gives two neighbours one key, stamps the first with its own time and the second a little earlier. That is on time however sparse the events are.
It takes the four pairs at each end of a partition, since an upsert shows only those, and one in 32 between them.

**Test.** `CrossedPairsTest`.

**Limits.** It is drawn under a query or a model, for an input with no late events. Under `window` and `stages` it was not, and sparse partners came in order. Since 0.8.0 the edge `crossed-partners` draws it there, which `RoughInputsTest` checks. It is an edge of its own so that saved cases keep their events.
