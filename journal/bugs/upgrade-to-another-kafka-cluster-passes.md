# An upgrade to another Kafka cluster passed

Status: fixed.

**Found by** a model, testing versions. The new version had other `bootstrap.servers`, and restored the old cluster's offsets and pending transactions. This was not tried on real brokers.

**Cause.** A trial has one log for each input and output, and nothing compared the versions' addresses.

**Fix.** `TopicMoves` bars a pass if two versions share no broker for an input, an output or a sink. Failing the job would be wrong where a new name leads to the same cluster, and no trial can know that.

**Cost.** Such a renaming needs `bootstrap.servers` under `assume.settings`.

**Test.** `OutputPlacesIT.anUpgradeToAnotherFolderOrClusterDoesNotPass`.
