# A restored cluster took its backup's retention for one that its members had agreed

Status: fixed in 0.6.0.

Found by a model, testing [the fix for a first leader's retention](first-leader-shortens-retention.md). With a backup of 0.6.0 the old cluster's record counted, so a leader with a short file expired commits that the other files would have kept.

**Fix.** A record counts only in the cluster that made it. A restored one first takes the longest of its members' files and the backup's. If the backup's wins, it is marked as inherited, so that a default of 90 days still does not shorten it.

**Test.** `PolicyTest.aRestoredClusterAsksItsOwnMembersBeforeItTakesTheBackupsRetention`.

**Cost.** None. The record has the same fields.
