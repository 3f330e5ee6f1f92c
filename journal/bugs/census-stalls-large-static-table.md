# A large static table nearly stopped the trials

Status: fixed.

Found by a model, testing [the census](races-beyond-the-sample.md). With a static map of a million small objects, one trial took 127 s in a heap of 1 GB. Before the census, two took 25 s.

**Cause.** By reading, not by profiling: a census kept a reading of every object, and held the last one while it took the next.

**Fix.** It lets the last one go first, and reads at most 50,000 objects of one class under one static field. So a table hides neither other fields nor elements of other classes.

**Cost.** [A race within the further rows](races-in-a-large-tables-last-rows.md) is not seen, as it was not before the census.

**Test.** `CensusTest` counts the objects that are read. That job now takes 31 s for a trial, and 25 s without its table, on three busy cores.
