# Writes stopped when compactions resumed

Status: fixed in 0.6.0.

**Found by** a model, testing a listed suspect. It showed in a unit test only, as a stop that RocksDB counted; no cluster was seen
to stall.

**Cause.** A node that is short of disk holds compactions back, and its tables pile up. Once they resume, RocksDB stops all writes
until fewer than 36 are left. A leader whose state takes no write for 60 s exits.

**Fix.** The tables that piled up do not count towards RocksDB's limits until they are worked off. That also holds for those found
at a start.

**Test.** `DatabaseTest.tablesThatPiledUpWithoutCompactionsDoNotStopWritesWhenTheyResume`. The case at a start has no test.

**Cost.** Reads stay slower for as long as the tables last.
