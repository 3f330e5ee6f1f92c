# One flipped bit spoilt the backup, and then every coordinator

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. A bit in a table of the leader went into a backup that was reported as
written, and into both followers when their disks were renewed.

**Cause.** A snapshot hashed each table as it lay on the disk, so its manifest certified the damage. Every later check compared
against that manifest.

**Fix.** The state checks RocksDB's own block checksums, and that the checkpoint opens at the right entry: for new files after
they are hashed and before the snapshot is kept, and for all files before one is sent, taken in, backed up or restored, since
0.5.0 may have certified damage already. The node that finds its own damage stops and names the file. The term and the membership
had no checksum at all, and now do.

**Test.** `DamageTest.aLeaderWithADamagedTableStopsAndTheNextGivesTheBackup`, and the sweeps in `DamageTest`, `RestoreTest` and
`LogFolderTest`. The script that found it expected the leader to outlive the backup; it was adapted to refill that node first, and
given a second round with no backup, so that a refill meets the damage.

**What the sweep found.** A database whose first read failed kept its lock until the process ended. It is closed now.

**Cost.** Each new table is read once more, and the whole state once in each process that sends or backs it up. That was not timed
on a large state. Both small files gain a checksum that older releases pass over.
