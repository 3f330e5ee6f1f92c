# One member's short retention expired commits, if it was the first to lead

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. A backup of 0.5.0 was restored. Two files said 365 days and the first leader's said less, and the verdicts were gone for good.

**Cause.** [The earlier fix](replace-resets-retention.md) asks the members only before it shortens the recorded retention. With none recorded, any value counted as longer, and a tick expired by the leader's own value meanwhile.

**Fix.** The first record is the longest of all members' files, and nothing expires until it is made.

**Test.** `ReleasedDataTest.oneFilesShortRetentionExpiresNothingOfABackup`, on the backups of both releases.

**Cost.** A leader of 0.6.0 expires nothing in the middle of an upgrade, or while a member of a new cluster has never answered.
