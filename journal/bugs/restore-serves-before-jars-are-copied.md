# The one restored coordinator could not be restored again

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. One founder was restored, and its disk was lost before the others had copied the jars. The same backup was then refused as another's, so the jars were gone, no node became ready, and no backup could be taken.

**Cause.** [A node's origin](node-from-other-backup-never-joins.md) was noted only when its folder was opened. Those that got the restored snapshot from the leader had none.

**Fix.** It is also noted when such a snapshot is installed. The same backup is then taken, and the others copy the jars from it. The manual says to keep the backup until all are ready.

**Not done.** The find would also have the cluster wait until a majority holds the jars. Until then the backup is their second copy, and nothing that the new cluster has acknowledged rests on one disk: each submit secures its own chunks.

**Test.** `MixedBackupsTest.theOneRestoredFounderCanBeRestoredAgain`.

**Cost.** None.
