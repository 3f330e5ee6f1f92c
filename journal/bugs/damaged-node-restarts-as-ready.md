# A node that had stopped over a damaged table started again as ready

Status: fixed in 0.6.0.

Found by a model, testing the fix for [a damaged table](damaged-table-fails-every-backup.md). The node stopped and said to empty its folder, but the shipped unit restarts it after two seconds.
It then counted as a sound copy for `may-stop` and `remove`, and could lead, until it met the damage again.

**Cause.** A start reads too little of the state to find a damaged block, and nothing remembered the find. Damage that a plain read met was not even called damage, and got no cure.

**Fix.** A node that stops over damage writes `damaged` into its data folder, and does not start while that is there. RocksDB's `Corruption` counts as damage wherever it is met.

**Why not check every table at each start.** A large state would take minutes to read, while the cluster may be waiting for that node.

**Test.** `DamageTest.aLeaderWithADamagedTableStopsAndTheNextGivesTheBackup` and `aNodeThatMetDamageInAReadStartsAgainOnlyIfItsOperatorInsists`.

**Cost.** One new file, which earlier releases ignore. A cluster of one with no backup stays down until its operator deletes that file, as the message says.
