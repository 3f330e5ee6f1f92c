# A node from another backup stayed "catching up" for good

Status: fixed in 0.6.0.

**Found by** a model, testing the suspects that earlier testers had left. It logged no error. Two backups that end at the same
index would have passed for one state.

**Cause.** Raft knows a restored snapshot only by its index.

**Fix.** A restored node keeps a digest of the backup's content, and probes carry it. Until it holds an entry of its group, it
stops if another member names another backup, or if the group has begun and nobody names its own.

**Test.** `MixedBackupsTest`, for a late node and for two histories with one index.

**Cost.** Founders from different backups of one history used to agree on the later one, and now stop. A node from the right
backup also stops, and must be emptied, if no member that answers was restored from it.
