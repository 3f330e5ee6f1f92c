# A record that the job held for long became a stranger

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A delayed tape behind `filter: unknown` failed as `lineage-mismatch`.

**Cause.** A record that need not come was forgotten after two checkpoints, in the second execution too.

**Fix.** The address of each forgotten record is kept. If one comes after all, the first execution blames nobody and asks for a
second, which forgets nothing.

**Test.** `HeldRecordsTest`.

**Cost.** About 16 bytes for each forgotten record. Such a job's trials are executed twice.
