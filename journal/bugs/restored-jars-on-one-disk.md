# A restored cluster serves while its jars are on one disk

Status: fixed.

**Found by** a model, testing the operator's tools. One coordinator of three was restored. The cluster served, that disk was lost, and the jars went with it.

**Cause.** Only a submit waited for a majority to hold its chunks. [An earlier fix](restore-serves-before-jars-are-copied.md) counted the backup as the second copy.

**Fix.** `RestoredJars` answers users and workers with 503, and keeps the node from being ready, until a majority says that it lacks no chunk. Operators' calls still work. A node that has not yet surveyed its state no longer says that it lacks none.

No new command was needed. The saved retention names the cluster that settled it, so it already tells a restored state from the cluster's own. It is now settled only after the jars are safe.

**Options that lost.** Waiting for the retention alone needs every member, and not a majority. The log's `origin` is missing on a node that was filled from a later snapshot. Securing the chunks as a submit does would read and hash all of them on every node.

**Cost.** A cluster that is restored on one disk serves later, by the time that the copying takes. If that disk is lost first, it waits to be restored again.

**Test.** `RestoreTest.aClusterThatWasRestoredOnOneDiskServesOnlyOnceAMajorityHasTheJars`.
