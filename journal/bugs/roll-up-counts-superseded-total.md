# A roll-up counted an extended session twice

Status: fixed.

**Found by** a model, testing the core. A late event moved a session's end into the next window of a roll-up. The last rows counted 3,212 of 3,000 events, and the run passed.

**Cause.** The oracle looked for a superseded total only in the window that its update fell in. That is all that the job can do too, so the two agreed.

**Fix.** `RolledUpTotals` remembers where each total has counted. The trial fails if an update goes to another window or key, or if a filter drops one that would have been in time.
The finding names the cure. It is made only if nothing else is wrong, so it hides no other.

**Dropped.** Taking the old total out of the oracle's earlier window would demand a firing that Flink's window never makes, and blame a function that cannot be mended. The mistake is in the graph.

**A wrong guess.** We took every random graph of `GraphAgreesWithNaiveJobTest` for right. Some have this mistake. The naive window now works that out from its own lists, and agrees with the oracle on 3,000 graphs.
An update that is too late for the roll-up is no such case: the contract says that it is dropped.

**Cost.** One row that spills for each live total, and for each session until the end. A roll-up by `last(desk)` fails if the workload draws several desks for one book, as it then does count twice.
A roll-up with no `fields`, or in processing time, [came later](roll-up-without-fields-counts-twice.md).

**Tests.** `RollUpTest`, `GraphAgreesWithNaiveJobTest`.
